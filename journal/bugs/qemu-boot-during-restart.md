# A QEMU 7.2 guest whose driver starts while overlayd is down has no network afterwards

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Symptom:** QEMU reconnects, 0 of 20 pings are answered, and every frame from the guest counts as `drop_spoofed_source`.

**Cause, fix and cost:** those of [qemu-switchover-without-backend](qemu-switchover-without-backend.md).

**Test:** `tests/regression/devices/qemu-boot-during-restart.py`.
