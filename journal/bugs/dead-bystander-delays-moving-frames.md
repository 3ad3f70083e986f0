# A dead host's backlog delays a moved VM's frames to live peers

Status: open. Severity 3. The remainder of [dead-bystander-evicts-moving-frames](dead-bystander-evicts-moving-frames.md).

**Observed.** The longest delay in a move was 566 ms with a dead bystander, against 37 ms without, on a loaded machine.

**Cause (from that journal entry, not traced anew).** The old host transfers the VM's frames for the dead host before its other routes resume.

**Failed attempts.** Both left the frames for a silent host on the old host, and neither shortened the delay, which was 568 ms without them at a load average of about 120.

- `Departure::take_unsent_frames` skipped silent peers: 572 to 812 ms in 3 runs. A trace showed that the second and third move still passed on about 11,150 frames, all from the routes' queues.
- It also skipped the route queues of silent peers with frames older than 200 ms: 559 and 749 ms. Whether that emptied the transfer was not traced.

Frames left behind could also be lost if the bystander returns within 6 s. A transfer for each route would avoid that, but changes the move protocol.

**Test.** `tests/regression/tenants/dead-bystander-delays-moving-frames.py`, an expected failure.
