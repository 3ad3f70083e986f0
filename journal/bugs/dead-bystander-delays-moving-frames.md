# A dead host's backlog delays a moved VM's frames to live peers

Status: open. Severity 3. The remainder of [dead-bystander-evicts-moving-frames](dead-bystander-evicts-moving-frames.md).

**Observed.** The longest delay in a move was 566 ms with a dead bystander, against 37 ms without, on a loaded machine.

**Cause (from that journal entry, not traced anew).** The old host transfers the VM's frames for the dead host before its other routes resume.

**Not attempted.** It needs a transfer for each route, which changes the move protocol.

**Test.** `tests/regression/tenants/dead-bystander-delays-moving-frames.py`, an expected failure.
