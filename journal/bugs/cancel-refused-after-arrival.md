# `vm move NAME OLD_HOST --force` cannot cancel a move whose new host died after the arrival

Status: fixed. Severity 1. Found by an independent model tester of tenants' features.

**Observed.** The command was refused with an error that recommended itself, and the guest on the old host had no network.

**Cause.** A cancellation was recognized by `host_address`, which is the new host once the arrival is recorded.

**Fix.** A forced move to the old host cancels in both phases. After the arrival it needs the new host to be absent, because it
would otherwise delete the device of a running guest, and that move finishes within seconds anyway. Evicting the new host in that
phase keeps the VM on the old one.

**Cost.** None.

**Tests.** `tests/regression/tenants/cancel-refused-after-arrival.py`, and `MoveEditTest.AForcedFileCancelsAMoveAfterTheArrival`
and `EvictingTheNewHostAfterTheArrivalKeepsTheOldHostsDevice`.
