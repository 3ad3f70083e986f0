# A carrier loss ends an operator's armed move

Fixed, severity 2. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** After `vm move`, the destination's port waits for the guest, and no status file names it. The source's port is down for 2 s. The VM arrives on the new host, and the running guest is refused.

**Cause:** `follow_new_port` takes an absent old port for an arrival unless a hypervisor says that the new port awaits its guest.

**Fix:** Without a frame, a move that an operator has armed ends only if the new host's hypervisor says that the guest runs there.

**Test:** `tests/regression/cloud/carrier-loss-ends-armed-move.py`.
