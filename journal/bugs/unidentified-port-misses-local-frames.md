# A migrating guest loses its new neighbors' frames until overlayd has attached its port

Status: fixed. Severity 2. Found by a developer who was fixing [unidentified-arrival-port-drops-frames](unidentified-arrival-port-drops-frames.md).

**How it showed:** The guest resumed while the new host's overlayd was stopped, and got 0 of 100 frames from a guest of that host.

**Cause:** The bridge learned the guest's address on the unattached port, to which the nftables table lets no frame pass.

**Fix:** Until an awaited guest has a port, its exclusive addresses have sticky entries on the VXLAN device, so the frames go to overlayd. The learned entry also showed an arrival
while overlayd was down, so the classifier now records which unattached port has sent from such an address.

**Test:** `tests/regression/adoption/unidentified-port-misses-local-frames.py`.
