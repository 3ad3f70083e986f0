# Held frames are lost if both processes of an owner change are killed while `overlayd` is down or paused

Status: fixed. Severity 2. Found by a developer, as what remains after the fix for [killed-commands-lose-held-frames](killed-commands-lose-held-frames.md).

**How it shows:** with `overlayd` paused, 50 of 50 held frames are lost. A handover during the hold does not pass the descriptor on either.

**Cause:** only the command's two processes and `overlayd` have the hold queue's descriptor. The gate opens by itself after 1 s so that the traffic resumes, and a paused `overlayd`
then discards the frames, because a later release would reorder them.

**What cannot be fixed:** the frames are gone once every holder of the descriptor is dead. A reviewer found that this covers no more than that: a paused `overlayd` still has the frames.

**Fix:** `overlayd` alone [holds the frames](../owner-change.md), and no gate opens by a timeout. A paused `overlayd` delays them, and its crash loses them, as with any frame that it has. A handover waits for the change.

The script required a child process, and frames that arrive while `overlayd` stays paused. It now resumes `overlayd` after 5 s, also checks the order, and covers `hand-back` too.

**Test:** `tests/regression/adoption/killed-commands-without-daemon.py`.
