# Held frames are lost if both processes of an owner change are killed while `overlayd` is down or paused

Status: open. Severity 2. Found by a developer, as what remains after the fix for [killed-commands-lose-held-frames](killed-commands-lose-held-frames.md).

**How it shows:** with `overlayd` paused, 50 of 50 held frames are lost. A handover during the hold does not pass the descriptor on either.

**Cause:** only the command's two processes and `overlayd` have the hold queue's descriptor. The gate opens by itself after 1 s so that the traffic resumes, and a paused `overlayd`
then discards the frames, because a later release would reorder them.

**What cannot be fixed:** the frames are gone once every holder of the descriptor is dead. A reviewer found that this covers no more than that: a paused `overlayd` still has the frames.

**Not tried:** passing the descriptor to a successor or to `keep-devices`.

**Test:** `tests/regression/adoption/killed-commands-without-daemon.py`, an expected failure.
