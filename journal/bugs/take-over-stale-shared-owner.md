# A second take-over sends a shared address's frames to the master of before the hand-back

Status: fixed. Found by an independent model tester of adoption.

Severity 2. Promises: AD1, IS7, B9.

**Trigger:** no fault. `hand-back`, with overlayd left running as docs/adoption.md advises. The shared address fails over, and the kernel follows it. Then `take-over`.

**Expected:** the take-over loses nothing. A host that has seen no owner sends to every VM that lists the address.

**Observed (3 of 3, and 19 frames in a random run):** after `take-over` exits 0, the master gets 0 of 20 frames and the previous master 20.
That lasts until the master next sends from the address to this host. If the previous master is a guest of the same host, no VM got the frames.

**Control:** overlayd is restarted before the take-over: 20 of 20.

**Cause:** `AddressOwners` (extra_addresses.cc) keeps its owners while the kernel has the traffic and overlayd sees none of it. Nothing clears them when the host becomes unmanaged or adopted.

**Elsewhere:** the owners have no age, so a host that was cut off or paused through a failover has the same stale owner.

**Fix:** overlayd forgets all owners when `take-over` asks it to bind the ports while the kernel has the traffic.

**What remains:** A host that was cut off through a failover keeps its owner until the new master next sends to it, as a switch would.

**Test:** `tests/regression/adoption/take-over-stale-shared-owner.py`.
