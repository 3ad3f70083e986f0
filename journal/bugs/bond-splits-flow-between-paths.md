# Bond splits flow between paths

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The uplink is a bond with `xmit_hash_policy encap3+4`, and one member has a backlog. A flow's slow-path and fast-path frames take different members: 8 to 11 of 16 flows reordered.

**Cause:** That policy uses `skb->hash`, which was the socket's for the worker. The lane's hash was set only below the bond.

**Fix:** It is set above the bond, by [the lane filter](../lane-filter.md).

**Test:** `tests/regression/fast_path/bond-splits-flow-between-paths.py`.
