# A cold move reorders and repeats broadcasts from the old host

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger.** Plain use. Stop `web` on h0, run `vm move web h1 --cold --wait`, and start it on h1. Another VM on h0 sends
broadcast or multicast, h1 already has a VM of the network, and h1 applies the update before h0. The script delays the
controller's messages to h0 by 20 ms to fix that order; `--no-delay` leaves it to chance.

**Observed:** at 1,000 frames/s, 715 to 937 frames arrived after newer ones of the same flow, and 23 to 31 arrived twice.
3 of 3 runs, and 2 of 3 without any delay (about 630 reordered, 1 or 2 repeated). Control (the sender on a third host): none.

**Cause.** While the guest is stopped, h0 queues local frames in its port, for up to 6 s. Once h1 has the new tables, it also
gives `web` the shared copies that h0 sends for the other VM on h1. Then h0 applies the update, and `Moves::reclaim_frames`
(`src/datapath/moves.cc:74`, called at line 51) forwards the whole queue to h1 as directed copies: older frames after newer
ones, and the overlap twice. The reclaim is meant for a missed live move, in which the new host refuses shared copies until
it has granted the route. A cold move has no grants.

**Test:** `tests/regression/record/cold-move-repeats-broadcasts.py`, an expected failure.
