# K12: a restart discards queued too-big events, and counts none as lost

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** A guest sends 100 oversize non-IP frames while no subscriber is connected. overlayd gets SIGTERM and starts again.

**Observed:** 0 and 0, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The queues of `EventStream` (src/daemon/event_stream.cc) are only in memory.

**Test:** `tests/regression/devices/k12-restart-drops-queued-events.py`, an expected failure.
