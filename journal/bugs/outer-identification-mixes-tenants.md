# Outer identification mixes tenants

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A router fragments packets toward an unmanaged host, and one fragment is lost. If another lane uses the same outer IP identification within 64 fragments, a VM receives the last bytes of another tenant's frame. The script aligns the two counters with ordinary datagrams. By chance, about 1 lost fragment in 2,000 would do it (an estimate).

**Cause:** Each lane of the classifier, and each socket of a worker, had its own counter in one 16-bit space, and the packets have no outer checksum.

**Fix:** All packets without DF to one peer get their identification from [the lane filter](../lane-filter.md).

**Test:** `tests/regression/fast_path/outer-identification-mixes-tenants.py`.
