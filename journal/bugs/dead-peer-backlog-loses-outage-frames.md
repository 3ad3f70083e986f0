# One tenant's backlog for a dead host loses another tenant's frames in a partition

Status: open, with no attempt in code. Severity 2. A regression of d2e5464, found by an independent model tester of that commit.

**Trigger:** A host dies while one tenant sends it 20 MB/s. 5 s later, another tenant's path to a live host is partitioned for 2.5 s under 6,000 frames/s.

**Observed:** The second tenant loses about 15,500 of 17,100 frames, in 2 of 2 runs, and none at 488da23. With another generator, 9,994 frames that fit got a suspected too-big event.

**Cause (from the code):** The dead peer's backlog now grows for 7.5 s and reaches 128 MiB. `HoldPool::is_nearly_full` is per worker, so `Peer::update_pausing` abandons every peer's pause.

**Why d2e5464 stays:** It fixed [reply-outage-drops-paused-frames](reply-outage-drops-paused-frames.md), which needs only one fault.

**Left to try:** Count each peer's held bytes, and abandon only the pause of a large holder.

**Test:** `tests/regression/record/dead-peer-backlog-loses-outage-frames.py`, an expected failure.
