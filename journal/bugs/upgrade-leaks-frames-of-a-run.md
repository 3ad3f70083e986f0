# Upgrade leaks frames of a run

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A host hands over from release 0.4.0 while a peer still runs it, and its uplink has GRO, as any NIC does. A guest of that peer sends UDP frames whose IP length covers a second tunnel packet. Its other VM then receives another tenant's headers and payload (4 to 28 frames in one upgrade), and that tenant loses those frames. It needs neither kernel VXLAN nor a link that passes aggregates on.

**Likely cause:** `has_second_tunnel_header` (src/io/udp/unfinished_packets.cc:38) requires the header's eighth byte to be equal in both packets, but 0.4.0 numbers its frames there until its next lease reply. Line 93 then parses the real run as one inner aggregate, by the guest's lengths. Confirmed: the leaked header has such a number.

**Test:** `tests/regression/ports/upgrade-leaks-frames-of-a-run.py`.
