# Unicast that an unmanaged host floods in a move repeats if its direct copy lags by over 5 ms

Status: open. Severity 3. Found by a developer who read the code. The rest of [move-repeats-flooded-unicast](move-repeats-flooded-unicast.md).

**How it shows:** With 50 ms on the path from the unmanaged host to the new host, a frame arrived twice, in 3 of 3 runs. Without the delay, it arrived once.

**Cause:** The new host pairs a pulled frame with a direct one only within 5 ms, because a longer window [loses identical frames](identical-unicast-lost-in-move.md) when the sender changes its entry.

**Not tried:** A window that follows the lag measured on that sender's earlier pairs.

**Test:** `tests/regression/adoption/slow-path-repeats-flooded-unicast.py`, an expected failure.
