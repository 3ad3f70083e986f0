# Unicast that an unmanaged host floods in a move repeats if its direct copy lags by over 5 ms

Status: fixed. Severity 3. Found by a developer who read the code. The rest of [move-repeats-flooded-unicast](move-repeats-flooded-unicast.md).

**How it showed:** With 50 ms on the path from the unmanaged host to the new host, a frame arrived twice, in 3 of 3 runs.

**Cause:** The new host paired a pulled frame with a direct one only within 5 ms, because a longer window [loses identical frames](identical-unicast-lost-in-move.md) when the sender changes its entry.

**Fix:** A direct copy cannot lag by more than its path's delay. An armed port that sees a flood probes that host, and the window grows by the round trip.
Contents that the guest is known to repeat keep the 5 ms.

**Rejected:** A fixed 500 ms, as for broadcasts, which would lose identical frames on fast paths too.

**Cost:** A probe every 2 s while a host floods to an armed port. If a source has flooded in the last 4.5 s, and then sends two identical frames around a change of its entry, one
is lost within the round trip and 5 ms, instead of within 5 ms.

**What remains:** The window stays at 5 ms for a host that sends no ICMP error, on a worker that has not probed it, and in the relay after the retirement.

**Tests:** `tests/regression/adoption/slow-path-repeats-flooded-unicast.py` and `UnmanagedPeer.*Slow*`.
