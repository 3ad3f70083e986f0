# K12: a restart discards queued too-big events, and counts none as lost

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** A guest sends 100 oversize non-IP frames while no subscriber is connected. overlayd gets SIGTERM and starts again.

**Observed:** 0 and 0, in 3 of 3 runs.

**Cause:** The queues of `EventStream` (src/daemon/event_stream.cc) were only in memory.

**Fix:** `RUNTIME/unsent-events` holds the number of events that no subscriber was sent, which the process after a crash reports as `lost`.
A process that exits replaces the number with the events.

**Cost:** while events wait, the control thread rewrites that file for each batch of them.

**Not covered:** with several subscribers, only the events that none was sent are kept, because a new connection does not say which subscriber it is.

**Tests:** `EventStreamRestartTest`, `tests/regression/devices/k12-restart-drops-queued-events.py`.
