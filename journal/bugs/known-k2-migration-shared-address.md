# An adopted VM's migration loses and reorders the frames of a shared or unlisted address

Status: fixed for listed addresses. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k2-migration-shared-address.py`.

**Cause:** a frame that returns from overlayd enters the bridge through its VXLAN device, which would teach the bridge that the
shared address is remote. So overlayd drops such frames, and the classifier lets later ones overtake them.

**Fix:** The classifier annotates and diverts these frames too. When one returns, its source is masked while it crosses the bridge, and restored
on the guest's port, so the bridge keeps its entry and its filters still run.

**Rejected:** A redirect from the relay straight to the guest's port would bypass those filters.

**Cost:** The filters see the masked source of such a frame, as they do for another host's frame from that address for a guest in mid-move.

**What remains:** A gateway's unlisted address has no index for an annotation, so its frames between the guests of a move's hosts are not diverted.
