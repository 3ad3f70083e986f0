# Removing `vxlan_receive_port` from a self-adopted host dropped all its VXLAN

Status: fixed. Severity 1. A regression of 5c37579, found by an independent model tester of that fix.

**Trigger:** A host with only `tap` VMs starts once with `vxlan_receive_port`, and restarts without it. Nobody ran `take-over`.

**Observed:** 0 of 20 frames, with no host error, until a reboot.

**Cause:** The classifier that the host had installed kept rewriting port 4789.

**Fix:** That of [self-adoption-blocks-kernel-guests](self-adoption-blocks-kernel-guests.md). By the code, a host that ran `take-over` still needs `hand-back` before the setting is removed; that was not tried.

**Test:** `tests/regression/adoption/removed-receive-port-drops-vxlan.py`.
