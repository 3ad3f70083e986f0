# Handover merges gro runs

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A host with a veth uplink with GRO hands over while a kernel VXLAN host sends to it. In about every second handover, a guest gets a frame with the later tunnel packets appended, and those frames are lost without a counter.

**Likely cause:** The new process loads a new share filter (src/io/udp/uplink.cc:145), whose `has_napi_packets` is 0 for the packets that were queued before (src/io/udp/receiver.cc:143). A real run then becomes one packet (src/io/udp/unfinished_packets.cc:101). The merged frames are confirmed, and the flag read.

**Test:** `tests/regression/ports/handover-merges-gro-runs.py`.
