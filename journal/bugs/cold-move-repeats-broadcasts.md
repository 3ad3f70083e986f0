# A cold move reorders and repeats broadcasts from the old host

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Observed.** The restarted guest got about 800 broadcasts after newer ones, and about 25 twice.

**Cause.** The old host forwarded the stopped guest's queue, as it does after a live move that it has missed. But after a cold
move the new host needs no grant, and had already delivered the shared copies for its other VM.

**Fix.** A location now says whether any tables list it as settled, so that a host also recognizes a cold move that it learns of
from a peer. If the new host has another VM of the network, no host forwards the broadcasts that waited for the old one. Unicast
frames still follow the VM.

**Cost.** One field in a location. A location from release 0.3.0 lacks it, and counts as that of a live move.

**Tests.** `tests/regression/record/cold-move-repeats-broadcasts.py`, and `MoveTest.AColdMoveRepeatsNoBroadcastOfALaggingOldHost`.
