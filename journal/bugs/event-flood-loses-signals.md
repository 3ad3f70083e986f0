# One tenant's oversize frames displace the too-big events of the other tenants

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** a guest sends 1,000,000 oversize non-IP broadcasts/s for 3 s. Another tenant on that host sends 300 oversize non-IP frames, for which the event is the only signal.

**Observed:** in 3 of 3 runs, 10 to 19 of the 300 frames got an event.

**Cause:** the queue from the workers (`src/daemon/worker_notifications.h:37`) and each subscriber's queue (`src/daemon/event_stream.cc:80`) are shared by all VMs, and drop the newest event.
A `lost` line names no VM.

**Fix:** in both queues a network may use only as much as is still free (`NetworkShares`). One network alone keeps what it had, and a flood always leaves room.

**Cost:** each queue can reach twice its former size. `lost` still names no VM, and can follow events of other networks that were raised a moment later.

**Tests:** `tests/regression/stress/event-flood-loses-signals.py`, and the two `AFloodLeavesRoomForAnotherNetwork` in `tests/daemon/event_stream_test.cc`.
