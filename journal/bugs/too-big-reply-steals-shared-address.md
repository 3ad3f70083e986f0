# A too-big reply moves a shared address away from its local owner on an adopted bridge

Status: fixed. Severity 2. Found by an independent model tester of adoption. Behind a VXLAN device with `dev`, a regression from fc2fe37.

**Trigger:** A client sends one jumbo frame to a shared address of a VM on its bridge, and overlayd does not know the address's owner.

**Observed:** That VM then got 0 of 20 small frames, and the remote VM that shares the address got 20.

**Cause:** The reply has the shared address as its source, so the bridge learned it on the VXLAN device.

**Fix:** A too-big reply from a listed address crosses the bridge with a masked source, unless the bridge has already learned that address on the VXLAN device.

**Cost:** The bridge's filters see the masked source, also of a reply for a remote VM that has sent nothing to this host yet. The classifier reads 48 more bytes of each frame from overlayd, not measured.

**What remains:** Until overlayd knows the owner, the client gets a signal for a frame that the local VM has received.

**Tests:** `too-big-reply-steals-shared-address.py` and `too-big-reply-steals-unowned-address.py` in `tests/regression/adoption`.
