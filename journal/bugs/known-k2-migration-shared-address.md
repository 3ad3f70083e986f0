# An adopted VM's migration loses and reorders the frames of a shared or unlisted address

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k2-migration-shared-address.py`, an expected failure.

**Cause:** a frame that returns from overlayd enters the bridge through its VXLAN device, which would teach the bridge that the
shared address is remote. So overlayd drops such frames, and the classifier lets later ones overtake them.

**Not tried:** annotate listed shared addresses too, and redirect their returning frames from the relay to the guest's port
without the bridge. That must not bypass the bridge's filters for frames that have crossed it only toward the VXLAN device.
