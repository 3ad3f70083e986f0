# `vm move --interface` on an armed move deletes the running guest's device on the old host

Status: fixed. Severity 1. Found by an independent model tester of tenants' features.

**Observed.** Repeating `vm move` with `--interface` replaced the device on the old host too.

**Cause.** `old_interface` was set only when the move was armed. The port type had no such field at all.

**Fix.** Every edit of a moving VM keeps the old host's device, now with its type in `old_port_type`. A `vm move` or a
cancellation that would replace the device on the host that may run the guest is refused.

**Cost.** One more field in the stored VM during such a move.

**Tests.** `tests/regression/tenants/move-interface-deletes-old-tap.py`, and `MoveEditTest.*Device*`.
