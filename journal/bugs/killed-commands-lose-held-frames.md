# Held frames are lost if both processes of `take-over` or `hand-back` are killed

Status: fixed while `overlayd` runs. Severity 2. A documented limit, reproduced by a model that reviewed those.

**How it showed:** 50 of 50 held frames were lost. With only the command killed, none.

**Cause:** the frames are in a TAP device's queue, which Linux frees with its last descriptor.

**Wrong guess:** that `overlayd` could not be a holder, because a hand-back must work while it is down. An independent model reviewer rejected that: it can be one whenever it runs.

**Fix:** the command sends `overlayd` a copy of the descriptor, and does not wait for an answer. When that connection closes with the gate still closed, `overlayd` releases the packets to the current owner.
It leaves a later command's gate alone.

**Cost:** that release runs on the control thread, for at most 10 s, and is not paced.

**Still open:** [without a running `overlayd`](killed-commands-without-daemon.md).

**Tests:** `OwnerChangeTest.AbandonedQueue*`, `tests/regression/adoption/killed-commands-lose-held-frames.py`.
