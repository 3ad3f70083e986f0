# Held frames are lost if both processes of an owner change are killed while `overlayd` is down or paused

Status: open. Severity 2. Found by a developer, as what remains after the fix for [killed-commands-lose-held-frames](killed-commands-lose-held-frames.md).

**How it shows:** with `overlayd` paused, 50 of 50 held frames are lost. A handover during the hold does not pass the descriptor on either.

**Why it stays:** all three processes that have the frames have failed. The gate opens by itself after 1 s so that the traffic resumes, and a later release would reorder it.
Each further holder survives one more failure, and no number of them survives all. No reviewer has checked this argument.

**Test:** `tests/regression/adoption/killed-commands-without-daemon.py`, an expected failure.
