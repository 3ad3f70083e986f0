# Frames are lost if the old host and a sender both miss a forced move

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** The old host takes the guest for a stopped one, and queues the sender's frames. The new host retires it after 4 s. When the
partition ends, the sender gets its grant at once, so the queue would follow newer frames, and the old host discards it.

**Not tried.** A sender that learns of a retired move, and whose old host still answers, could drain that host and say so in its
request. The new host would pull once more before it grants the route. That needs a transfer from a retired host, a queue that
outlives the old host's port in its tables, and a new rule in the model.

**Test:** `tests/regression/record/k1-forced-move-missed.py`, an expected failure.
