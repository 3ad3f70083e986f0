# A lagging receiver judges a new gateway's multicast by the earlier gateway on its host

Status: open. Severity 1. Found by the model that fixed [gateway-tags-for-unknown-vm](gateway-tags-for-unknown-vm.md), of which it is the rest.

**Trigger:** `is_gateway` passes from one VM to another on the same host, and a receiver's tables lag. The new gateway sends from a further
address to a group that the IP destination does not imply, as IS-IS or LLDP do, without a tag option.

**Observed:** 201 of 201 denied frames arrived. Of broadcasts, 0 of 200 did.

**Cause:** Both MAC addresses of such a frame are arbitrary, so neither has room for an alias. Its mark says only that the gateway sent it.

**Considered, but not built:**
- A directed copy with a trailer names the VM, but is 6 bytes longer, so a full-size frame would be refused. Using it only where it fits leaves
  the sender the choice of a size that does not.
- The sender could apply the rules too, but a host with both allowed and denied VMs would again need directed copies.
- Lease requests could carry the revision of the last such change. The sender would have to hold these frames until its peer has that request,
  and a lagging receiver would drop them all.

**Test:** `tests/regression/tenants/gateway-role-change-multicast.py`, an expected failure.
