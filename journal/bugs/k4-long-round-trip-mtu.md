# At a round trip near 2 s, frames and signals are lost behind an MTU search

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** at a round trip of 1.9 s and a path MTU of 1,500, a switch and a rollback lost 219 to 498 frames that fit, and about 1,000 signals.

**Cause:** a lease, a drain and a search of five rounds outlast the hold timeout of 6 s, although the peer answers throughout.

**Fix:** while a peer answers with a round trip over 375 ms, its frames may wait 16 round trips longer, in the extended hold memory.
With the timeout alone, a hold capacity of 1 MiB overflowed. Earlier attempts are in [long-round-trips.md](../long-round-trips.md).

**Cost:** such frames arrive up to 10 s late instead of never.

**Tests:** `MtuFallTest.SwitchesAtARoundTripOfTwoSecondsLoseNoFrameOrSignal`, `tests/regression/record/k4-long-round-trip-mtu.py`.
