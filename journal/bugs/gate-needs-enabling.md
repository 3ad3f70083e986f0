# A host that boots as kernel VXLAN passes no start gate unless the operator has enabled it

Status: fixed. Severity 2. A documented limit.

**How it shows:** a guest runs within 3 s of the last grant before the reboot, and the operator then runs `host unmanage --force`. 1 of 50 frames for it is lost. With `overlayd gate` in the boot, none is.

**Cause:** Peers send Geneve under their leases, and the kernel does not receive it. `overlay-gate.service` waits for those leases, but is off by default.

**Failed attempt:** Commit 209a3c4 linked the unit to `multi-user.target`. That broke the promise that an installation enables no service, as an independent model tester noted,
and delayed the network of every boot by 5.1 s. It is undone. `Also=` in `overlayd.service` would not do, because disabling `overlayd` would disable the gate just when it is needed.

An operator who stops `overlayd` and creates VXLAN devices without a reboot or a hand-back must run `overlayd gate` in any case. No program of
Overlay takes part in that change.

**Fix:** `take-over` enables the unit before the host becomes managed, and `hand-back` disables it. The script's boot used to ignore systemd, so no fix could pass it. It now installs the real unit, and runs the gate if `systemctl` calls it enabled.

**Test:** `tests/regression/adoption/gate-needs-enabling.py`.
