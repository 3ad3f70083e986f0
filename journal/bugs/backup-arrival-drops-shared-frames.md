# When an idle VRRP backup migrates to an adopted host, that host's guests lose their frames to the master

Status: fixed. Found by an independent model tester of adoption.

Severity 2. Promises: MV1, IS7, FA1.

**Trigger:** no fault. A backup that lists a shared address, and never sends from it, migrates to the adopted host of a client.
The master is on a third host, does not move, and announces the address once a second. The client sends from its own address.

**Expected:** the master gets every frame. docs/adoption.md's limits cover frames *from* such an address, and for one that the migrating guest uses.

**Observed (2 of 2, and twice in a random run):** the master missed 146 and 159 of 400 frames, from the arrival to its next announcement. The backup got all of those.

**Control:** the migrating VM does not list the address: 0 missed.

**Cause:** at the arrival, `PortBinder::remove_learned_entries` deletes the bridge's correct entry, so the bridge floods. `divert_if_moving`
(steering.bpf.cc) diverts the copy for the backup's port, and `relayed_count` then drops the VXLAN device's copy. `Pipeline::forward_annotated_frame`
gives the only relayed copy to the annotated slot's VM, instead of calling `forward_to_extra_address`.

**Elsewhere:** the same whenever the bridge floods a shared address (aged entry) while any local VM that lists it is arriving, leaving or armed.

**Fix:** A diverted frame for a shared address goes to that address's receivers too, not only to the VM whose port diverted it.

**Cost:** As in any flood, the backup gets a copy until the bridge has learned the address again.

**Test:** `tests/regression/adoption/backup-arrival-drops-shared-frames.py`.
