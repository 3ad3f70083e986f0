# A migration loses and reorders the frames from a gateway's unlisted addresses

Status: fixed. Severity 2. A documented limit, reproduced by a developer.

**How it showed:** A guest moved to its gateway's host. Of 200 frames from an unlisted address, the unicast ones were reordered, and 2 broadcasts were lost and others reordered.

**Cause:** An annotation replaces the source address with an index. An unlisted address had none, so the classifier could not divert its frames to overlayd.

**Fix:** The classifier gives such an address one of 447 indexes of its port, and the worker reads the address from that map. An index is reused after a minute without a frame.
If an address finds none, its frames pass through overlayd [without an annotation](gateway-without-index-loses-broadcasts.md).

**Rejected:** The address in VLAN tags would change the frame's size before overlayd checks and fragments it.

**Cost:** One system call for each broadcast, and each diverted frame, from an unlisted address; not measured.

**Test:** `tests/regression/adoption/migration-drops-unlisted-source.py`.
