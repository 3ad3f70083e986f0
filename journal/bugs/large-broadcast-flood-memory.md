# A flood of large broadcasts takes 390 MiB without a pause, and other tenants lose frames at its onset

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** one guest, no fault. It sends three bursts of 2 s, of 200,000 broadcasts/s with 1,400 bytes, to 30 TAP ports on h2. This is the first row of the
table in docs/fairness.md, with large frames. Another tenant sends 500 frames/s from h1 to h2.

**Observed:** in 3 of 3 runs h2, with one worker, grew by 390 to 392 MiB. The other tenant lost 156 to 175 of 6,014 frames (`drop_receive_socket`), and
waited up to 520 ms. All processes shared three CPUs of a VM, so the loss may depend on the machine.

**Cause** (from the code; the peak matches 3 x 128 MiB): `DeliveryScheduler::update_burst_factor` (`src/datapath/delivery_scheduler.cc:59`) assumes a pause if the queue passes 64 MiB before
the packets that were in the uplink have been read. A deferred broadcast is copied for each receiver, so 1,500 packets, which are 8 ms of this flood, are enough.
Nothing is shed until 384 MiB have been allocated and copied, and meanwhile the shared socket overflows.

**Fix:** the queued copies of a broadcast share one buffer. In one run the worker grew by 12 MiB, and the other tenant lost nothing and waited at most 9.1 ms.
The limits still count each copy in full, and the guess of a pause is unchanged: it was wrong only at a fan-out at which the copies now take little memory.

**Cost:** a reference count for each queued frame.

**Tests:** `tests/regression/stress/large-broadcast-flood-memory.py`, and `Overload.TheQueuedCopiesOfABroadcastShareTheirBytes`.
