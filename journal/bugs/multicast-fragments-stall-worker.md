# Fragmented multicast to local TAP ports stalled the worker for 150 ms at a time

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Cause:** a datagram's last fragment makes each port write all of its fragments, and one flush served every port of a local sender's broadcast.

**Fix:** After 3 ms a flush defers the remaining copies for TAP ports to the delivery scheduler, and the network's local senders wait for them.
On an overloaded machine the other tenant's median delay fell from 59 ms to 1 ms, and its maximum from 272 ms to 11 ms.

**Cost:** A crash loses the deferred copies. One datagram's writes, at most 512, are still not interrupted.

**Tests:** `tests/regression/stress/multicast-fragments-stall-worker.py`, `Overload.ALocalBroadcastToManySlowGuestsIsSpreadOverTurns`.
