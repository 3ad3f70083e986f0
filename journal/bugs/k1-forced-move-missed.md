# Frames are lost if the old host and a sender both miss a forced move

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** The old host takes the guest for a stopped one, and queues the sender's frames. The new host retires it after 4 s. When the
partition ends, the sender gets its grant at once, so the queue would follow newer frames, and the old host discards it.

**Fix.** A host that learns of a move only after the retirement remembers the old host. The old host keeps its queue for the hold time. A sender to
which it has given a lease in the last second drains it, and names it in its request. The new host then pulls once more before it grants the route.
The grants tell which pulled frames are late, so it does that only for the VM's first move since it settled, and not after its own reboot.

At first any reply counted. A restarted sender then waited 1 s for an old host that knew of the move and had only answered a marker (seed 704203 at 17b33f2).

**Cost.** The sender and the new host each wait up to 1 s for an old host that is silent again, or runs release 0.3.0.

That left two gaps. An idle sender now measures that second from its last frame. An old host whose tables remove the port keeps the queue, and the
frames that still arrive, in `RemovedPorts`, which answers the pull. It keeps them for 6 s, up to 8 MiB for a VM and 32 MiB in all.

**What remains.** A crash of the old host loses what it keeps without a port. model/moves has no rule for the second pull.

**Tests.** `tests/regression/record/k1-forced-move-missed.py` and `k1-forced-move-idle-sender.py`, and `MissedMoveTest` in `tests/datapath/move_test.cc`.
