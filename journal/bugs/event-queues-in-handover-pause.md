# Unread too-big events are copied inside a handover's pause

Status: fixed. Severity 2. Found by an independent model tester of ports and devices.

**Trigger:** one tenant has sent 14,000 oversize non-IP frames at any earlier time, and nobody has read the events. Then a handover.

**Expected:** a pause of 1 to 2 ms, as in the control.

**Observed:** with 16 stalled subscribers, another tenant's frames wait 238 to 405 ms (7 of 7 handovers). With one they wait 21 to 25 ms, and with **no subscriber at all**, the default, 13 to 19 ms (3 handovers each).
The queue is passed on, so every later handover pays again.

**Cause:** `HandoverSource::send_frozen_state` (src/daemon/handover/handover_source.cc) calls `EventStream::export_queues` while the workers are paused, and the queues are then serialized and parsed with the frozen state.

**Fix:** the old process writes each queue to a memfd before the pause, and the new one reads it after the commit. The pause carries only the events in between.
In one run the other tenant waited 1.8 and 3.1 ms. A handover to or from an earlier release still passes the queues in the pause.

**Still open:** during a flood of oversize frames, the events in between can be 16,384 for each network.

**Tests:** `tests/regression/devices/event-queues-in-handover-pause.py`, and `EventStreamTest.AHandoverPassesOnlyTheLatestEventsInItsPause`.
