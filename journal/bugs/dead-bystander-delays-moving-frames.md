# A dead host's backlog delays a moved VM's frames to live peers

Status: open. Severity 3. The remainder of [dead-bystander-evicts-moving-frames](dead-bystander-evicts-moving-frames.md).

**Observed.** The longest delay in a move was 566 ms with a dead bystander, against 37 ms without, on a loaded machine.

**Cause (from that journal entry, not traced anew).** The old host transfers the VM's frames for the dead host before its other routes resume.

**Failed attempts.** Both left the frames for a silent host on the old host, and neither shortened the delay, which was 568 ms without them at a load average of about 120.

- `Departure::take_unsent_frames` skipped silent peers: 572 to 812 ms in 3 runs. A trace showed that the second and third move still passed on about 11,150 frames, all from the routes' queues.
- It also skipped the route queues of silent peers with frames older than 200 ms: 559 and 749 ms. Whether that emptied the transfer was not traced.

A third experiment measured what a transfer for each route could gain. The old host discarded every directed copy older than 50 ms instead of passing it on.
The longest delay fell from 628 ms to 54 and 60 ms, against 3 ms without the dead host, at a load average of about 40. So the transfer is most of the delay, but even
none misses P7's 10 ms. The rest was not traced. By reading, the old host copies all held frames twice in one step (`direct_held_broadcasts`, `renew_entry`).

Frames left behind could also be lost if the bystander returns within 6 s. A transfer for each route would avoid that, but changes the move protocol.

**Test.** `tests/regression/tenants/dead-bystander-delays-moving-frames.py`, an expected failure.
