# One tenant's backlog for a dead host loses another tenant's frames in a partition

Status: fixed. Severity 2. A regression of d2e5464, found by an independent model tester of that commit.

**Trigger:** A host dies while one tenant sends it 20 MB/s. 5 s later, another tenant's path to a live host is partitioned for 2.5 s under 6,000 frames/s.

**Observed:** The second tenant loses about 15,500 of 17,100 frames, in 2 of 2 runs, and none at 488da23. With another generator, 9,994 frames that fit got a suspected too-big event.

**Cause:** The dead peer's backlog grows for 7.5 s and reaches 128 MiB. `HoldPool::is_nearly_full` was per worker, so `Peer::update_pausing` abandoned every peer's pause.

**Fix:** The pool counts each peer's bytes. It is nearly full only for a peer that holds at least half as much as the largest one. Holds for a switch and postponed fences use the same test.

**Cost:** If many silent peers fill the pool beside a much larger backlog, the pool evicts frames where the smaller peers used to send theirs into the outage.

**Tests:** `DeadPeerTest`, `tests/regression/record/dead-peer-backlog-loses-outage-frames.py`.
