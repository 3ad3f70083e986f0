# Virtual link leaves checksums unfinished

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** Over a veth underlay, a kernel VXLAN host's guest can open no TCP connection to a managed host's guest inside the guests' own VXLAN tunnel, or with an IPv6 extension header. The receiving guest counts checksum errors. Both work between two kernel hosts.

**Likely cause:** `find_partial_checksum_range` (src/wire/frame_sample.cc:100) finds only a TCP or UDP header directly behind the first IP header (src/wire/frame_sample.h:39). Read.

**Test:** `tests/regression/ports/virtual-link-leaves-checksums-unfinished.py`.
