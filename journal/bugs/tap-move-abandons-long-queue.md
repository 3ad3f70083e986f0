# A move loses the frames beyond 4,096 that a `tap` guest left in its old port

Status: fixed. Severity 2. Found by an independent model tester of ports and devices.

**Observed.** With the old host 0.3 s behind, 4,097 to 5,505 of 8,001 frames arrived.

**Cause.** The old host read 64 batches from the port, which is one vhost-user ring, and counted the rest as late.

**Fix.** It reads 64 batches at a time until the port is empty, and only then writes its first batch. A guest that never stops
writing gets 1 s.

**Cost.** The routes of the VM wait for that reading.

**Tests.** `tests/regression/devices/tap-move-abandons-long-queue.py`, and `MoveTest.EveryFrameOfALongQueueInTheOldPortIsSent`.
