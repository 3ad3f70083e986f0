# Bond splits flow between paths

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The uplink is a bond with `xmit_hash_policy encap3+4`, and one member has a backlog. A flow's slow-path and fast-path frames take different members: 8 to 11 of 16 flows reordered.

**Likely cause:** That policy uses `skb->hash`, which is the socket's for the worker (src/io/udp/lane_socket.cc:83). The lane's hash is set only below the bond (src/bridge/fast_path/transmit_queues.cc:95). The policy is confirmed, and the hash is read.

**Test:** `tests/regression/fast_path/bond-splits-flow-between-paths.py`.
