# A shared address does not return to a remote VM after an adopted guest has used it only for local unicast

Status: fixed. Severity 2. Found by an independent model tester of adoption. The rest of [denied-failover-not-learned](denied-failover-not-learned.md).

**How it showed:** A local server sent from a remote one's address only to a client on its bridge. The remote server announced it again, and the rules denied its frames to every
guest of that bridge. It got 0 of the client's 20 frames.

**Cause:** overlayd corrected the bridge only if its own record of the owner changed, and it never saw the bridged unicast.

**Fix:** It also does so for each multicast frame from a shared address on another host.

**Cost:** One more write for such a frame, on a host where an adopted guest lists the address.

**Test:** `tests/regression/adoption/denied-failback-not-learned.py`.
