# Frames from an address that several VMs list can be reordered after a move's timeout

Status: fixed. Severity 2. Found by a model reading the code, and then reproduced on the programs of a748316.

**How it showed:** A VM moves while one sender's packets take 4.4 s to reach the old host, and the host of another VM that lists the
same address is silent. The sender gives up its drain and resumes, and its delayed frames then follow the newer ones.

**Cause:** The new host discards a pulled frame whose lane it has granted to the frame's VM. It knew only the source address, and so
required a grant for every VM that lists it.

**Fix:** An [alias](gateway-tags-for-unknown-vm.md) tells the old host the VM. It keeps that with each such frame that it queues after the
guest has left, also in a handover, and passes it on in the transfer. Earlier frames are pulled before any grant.

**Rejected design:** Discarding the frame once any of those VMs has the lane would lose frames in a move without a fault.

**What remains:** The order can still break if one of the three hosts runs release 0.3.0.

**Tests:** `tests/regression/record/k5-shared-address-reordered.py`, and
`MoveTest.AFrameFromASharedAddressThatFollowsTheCutIsDiscardedToo`.
