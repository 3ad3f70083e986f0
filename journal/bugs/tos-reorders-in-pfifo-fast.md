# Tos reorders in pfifo fast

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The VXLAN devices have `tos 0x28`, and the uplink has pfifo_fast with a short backlog. Fast-path frames overtake slow-path ones: 81 to 89 of 800 datagrams.

**Cause:** The worker's `IP_TOS` also sets `skb->priority`, which the classifier and kernel VXLAN leave 0.

**Fix:** That priority is cleared by [the lane filter](../lane-filter.md).

**Test:** `tests/regression/fast_path/tos-reorders-in-pfifo-fast.py`.
