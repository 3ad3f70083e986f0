# A packet that is fragmented for a guest's small buffers is dropped if the ring fills in the middle of it

Status: fixed. Severity 2. A gap in the fix of [small-buffer-gets-no-signal](small-buffer-gets-no-signal.md). Found by an independent model tester of ports and uplinks.

**Observed:** of 100 datagrams of 8,000 bytes for a guest with 256 buffers, 77 to 92% of the bytes arrived.

**Cause:** the receive queue accepted the frame once one buffer was free, and fragmented it at the commit, when it could no longer wait.

**Fix:** the frame waits until there are buffers for all its fragments. It never waits for more than the guest has offered at once since the queue started, because
it would block the later frames of a guest that has fewer. Fragments beyond that number are dropped and counted.

**Cost:** an oversize frame that gets ICMP instead waits for those buffers too.

**Test:** `tests/regression/devices/small-buffer-fragments-do-not-wait.py`.
