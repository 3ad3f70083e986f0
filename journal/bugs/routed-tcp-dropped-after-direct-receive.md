# Routed tcp dropped after direct receive

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A router in a network namespace, as Neutron's, forwards small TCP segments on an adopted host. They are dropped without a counter: each round trip takes 3.3 s, and one run timed out after 10 s. It also fails with `--adopt-server --geneve`. On Linux 7.3 the client must finish its own checksums (`tx off`); on Debian's 6.12 it fails with the defaults.

**Likely cause:** `src/bridge/fast_path/receive_packet.h:179` leaves `skb->encapsulation` set. `transmit_encapsulation.h:42` skips the check of that flag for TCP, and `transmit.h:99` drops the packet when the helper fails. Read; ICMP and UDP, which have the check, pass.

**Test:** `tests/regression/public_reports/routed-tcp-dropped-after-direct-receive.py`.
