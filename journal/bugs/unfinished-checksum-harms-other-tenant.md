# A guest's unfinished checksum makes another tenant lose frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A broken driver sends TCP packets of over 1,500 bytes with an unfinished checksum, without asking for the offload. In most outages of 0.5 s another tenant of the same two hosts loses 17 to 112 frames. With `--dead-path` it waits 2 s instead of 0.15 s.

**Cause:** the receiver split every large TCP packet with an unfinished checksum, also from another `overlayd`'s worker. The path's count then exceeded the sender's, which sent nothing again after an outage.

**Fix:** a host that is not adopted splits no packet from a lane's port, because no classifier's aggregate reaches it. An adopted host still does.

**Test:** `tests/regression/ports/unfinished-checksum-harms-other-tenant.py`.
