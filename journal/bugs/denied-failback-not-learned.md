# A shared address does not return to a remote VM after an adopted guest has used it only for local unicast

Status: open. Severity 2. Found by an independent model tester of adoption. The rest of [denied-failover-not-learned](denied-failover-not-learned.md).

**Trigger:** A remote server owns the address. A local one sends from it only to a client on its bridge. The remote server announces it again, and the rules deny its frames to every guest of that bridge.

**Observed:** The remote server gets 0 of the client's 20 frames.

**Cause:** `ExtraAddresses::set_owner` calls `notify_bridge` only if overlayd's owner changes, and overlayd never saw the bridged unicast.

**Not tried:** Call `notify_bridge` for each multicast frame from a remote owner, or compare the owner with the classifier's `learned_map`.

**Test:** `tests/regression/adoption/denied-failback-not-learned.py`, an expected failure.
