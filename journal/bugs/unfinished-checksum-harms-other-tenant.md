# Unfinished checksum harms other tenant

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A broken driver sends TCP packets of over 1,500 bytes with an unfinished checksum, without asking for the offload. In most outages of 0.5 s another tenant of the same two hosts loses 17 to 112 frames. With `--dead-path` it waits 2 s instead of 0.15 s.

**Likely cause:** `parse_aggregate` (src/io/udp/unfinished_packets.cc:61) splits such a frame on every link, also from a managed sender's slow path, so the path's count exceeds the sender's. src/datapath/transport/delivery_tracker.cc:264 takes that for overtaking, and line 586 then sends nothing again. The split is confirmed, and the rest read.

**Test:** `tests/regression/ports/unfinished-checksum-harms-other-tenant.py`.
