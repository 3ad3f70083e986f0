# A migration loses the frames in the old port's shaper if the control thread is over 3 s late

Status: open. Severity 2. Found by a developer. The rest of [slow-control-thread-loses-shaped-frames](slow-control-thread-loses-shaped-frames.md).

**Trigger:** The old host's control thread does not run, or waits for the RTNL lock, for over 3 s from the guest's departure.

**Cause:** Only a netlink call under that lock empties the shaper. The guest's newer frames wait meanwhile, and the new host gives up on the old one after 4.5 s, with the
frames of the TAP queue too. Delivering the shaper's frames later would reorder them.

**Rejected:** Lifting the rate when the move is armed would remove the guest's cap for the whole migration.

**Test:** `tests/regression/adoption/stopped-control-thread-loses-shaped-frames.py`, an expected failure.
