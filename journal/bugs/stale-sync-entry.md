# The sticky entries of `sync` outlive `take-over`, and make a reused address unreachable for good

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** the address of a removed VM became a local VM's shared address, and 0 of 20 frames reached it.

**Cause:** `sync` writes a sticky entry on the VXLAN port for each remote VM, and nothing released it after `take-over`.

**Fix:** as the owner, `overlayd` makes the static entries of the VXLAN ports movable, so the bridge learns such an address on a
guest port. This also repairs hosts that are already adopted.

**Rejected:** removing the entries. The bridge would flood the frames for remote VMs to the local guests.

**Tests:** `tests/regression/adoption/stale-sync-entry.py`.
