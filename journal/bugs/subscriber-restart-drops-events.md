# Events in the socket buffer of a subscriber that exits are neither kept nor counted as lost

Status: fixed. Severity 3. Found by an independent model tester of ports and devices.

**Trigger:** the only subscriber falls behind or hangs, and is restarted.

**Expected:** events + `lost` = 2,000. **Observed** in 3 of 3 runs: 1,358 to 1,472 events, and `lost` of 0 or 1. **Control** (no first subscriber): 2,000.

**Cause:** `EventStream::write_queues` (src/daemon/event_stream.cc) forgets an event once `send` has taken it, up to about 200 KB. `close_queue` counts only a partly written line.

**Fix:** `EventQueue` keeps the lines that `SIOCOUTQ` may still cover, and turns them into a `lost` line if the connection ends with a reset. They are not
sent again, because the subscriber may have read some.

**Still open:** subscribers have no identity, so one that returns while another is connected is a new one, and is told of no gap.

**Cost:** that `lost` count can be too high by what the subscriber read last.

**Tests:** `tests/regression/devices/subscriber-restart-drops-events.py`, and `EventStreamTest.EventsThatASubscriberLeftUnreadCountAsLost`.
