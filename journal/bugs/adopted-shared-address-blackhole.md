# On an adopted host, frames for a shared address reach no VM if the bridge has learned another owner

Status: fixed. Severity 1. Found by an independent model tester of adoption. The one-host case was a regression from f745e51.

**Observed:** 100 of 100 frames were lost after the other VM had sent from the address to a third one, from the same host or another.

**Cause:** The sender names one VM, but the bridge forwards by its own entry: to the other VM's port, where the classifier drops the
frame, or to the VXLAN device, from which it came.

**Fix:** The classifier records the port on which the bridge last learned each such address. If that is not the named VM's, it puts the
VM's primary address, which has a static entry, into the destination, and restores the original at the guest's port.

**Rejected:** Letting the bridge choose would skip the tag rules of the VM that it chooses. Bypassing the bridge would skip its filters.

**Cost:** One or two more map lookups for each frame from overlayd (not measured). In the case above, a bridge filter that matches the
destination MAC sees the primary address.

**Test:** `tests/regression/adoption/adopted-shared-address-blackhole.py`.
