# Tos reorders in pfifo fast

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The VXLAN devices have `tos 0x28`, and the uplink has pfifo_fast with a short backlog. Fast-path frames overtake slow-path ones: 81 to 89 of 800 datagrams.

**Likely cause:** The worker's `IP_TOS` also sets `skb->priority` (src/io/udp/sender.cc:176), and the classifier leaves it 0 (src/bridge/fast_path/eligibility.h:87). Confirmed by the control. `dscp_classes` should do the same (read).

**Test:** `tests/regression/fast_path/tos-reorders-in-pfifo-fast.py`.
