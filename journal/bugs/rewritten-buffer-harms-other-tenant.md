# Rewritten buffer harms other tenant

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A broken driver changes four bytes of a transmit buffer before it is returned. In most outages of 0.5 s another tenant loses 17 to 119 frames.

**Likely cause:** A plain frame stays in guest memory (src/io/vhost/transmit_queue.cc:117), and `Peer::transmit_encoded_frame` (src/datapath/peer_transmit.cc) copies it before the uplink reads it. The receiver's last frame then matches no copy (src/datapath/transport/delivery_tracker.cc:575 and 586). Read.

**Test:** `tests/regression/ports/rewritten-buffer-harms-other-tenant.py`.
