# Split aggregates get false too big

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** Plain TCP without a fault, from an adopted host to a host with a veth uplink and `segmentation_offload = false`, which is the README's workaround for forged tunnel headers. 97% of the frames get a `suspected` too-big event, although all fit and arrive.

**Likely cause:** That setting makes the host accept offloaded packets (src/io/udp/uplink.cc:147). It splits them into 1,280-byte packets (src/io/udp/unfinished_packets.cc:61), so no receipt matches a sent frame (src/datapath/transport/size_losses.cc:246). Read.

**Test:** `tests/regression/ports/split-aggregates-get-false-too-big.py`.
