# A host that boots as kernel VXLAN passes no start gate unless the operator has enabled it

Status: fixed. Severity 2. A documented limit. The loss itself was not reproduced: it needs guests to run within 5.1 s of the last grant.

**Cause:** Peers send Geneve under their leases, and the kernel does not receive it. `overlay-gate.service` waits for those leases, but was off by default.

**Fix:** The installation links the unit to `multi-user.target`. It runs on a host that has `overlayd.toml` or a saved state. `Also=` in
`overlayd.service` would not do, because disabling `overlayd` would disable the gate just when it is needed.

**Cost:** The network of such a host starts 5.1 s later in every boot. `systemctl mask overlay-gate` avoids that.

**What remains:** An operator who stops `overlayd` and creates VXLAN devices without a reboot or a hand-back must run `overlayd gate`. No program of
Overlay takes part in that change.

**Test:** `packaging/verify-package-guest`.
