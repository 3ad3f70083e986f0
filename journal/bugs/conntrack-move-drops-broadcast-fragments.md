# With conntrack on the bridge, guests that do not move lose a moving VM's fragmented broadcasts

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** Two guests of a third adopted host got 1,500 and 1,422 of 1,500 fragments.

**Cause:** During a move each guest gets its own copy. The copies of one datagram met in one reassembly queue of the kernel, which
gave the datagram to one guest.

**Fix:** A group-addressed fragment is never shared between guests. It crosses the bridge with its identification XORed with a mask of
its receiver's slot, and the classifier restores it on the guest's port. New egress programs are attached before new ingress programs.

**Attempts:** Rejected on paper: holding fragments until their datagram is complete drops the incomplete ones also on hosts without
conntrack, and `notrack` changes what the host's firewall accepts.

**Cost:** The bridge floods each guest's copy, so the work for a multicast fragment grows with the square of a bridge's guests, as that
for every broadcast did in 0.3.0. A filter on the bridge sees the masked identification. Two IPv4 datagrams of one sender still share a queue
if both are incomplete at once and their identifications differ by exactly the XOR of two receivers' masks.

**Test:** `tests/regression/adoption/conntrack-move-drops-broadcast-fragments.py`. `multicast-fragments-unchanged.py` checks that the mask is undone.
