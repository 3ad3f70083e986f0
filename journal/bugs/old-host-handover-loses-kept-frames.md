# A handover of a move's old host loses the frames that it keeps for a lagging sender

Status: fixed. Severity 2. Found by a developer who read the code. The rest of [k1-forced-move-missed](k1-forced-move-missed.md).

**How it showed:** The old host learns of a forced move from its tables, and hands over before the sender reaches the new host. All 100 frames of the sender's last second were lost, in 3 of 3 runs.

**Cause:** `RemovedPorts` was not part of the handover's state. Nor was the record of a missed move.

**Fix:** The state has the queues with their deadlines, the unfinished transfers and the missed moves.

**Cost:** The queues count toward the 24 MiB above which a handover is refused and retried, for at most the 6 s that they last.

**Tests:** `tests/regression/record/old-host-handover-loses-kept-frames.py` and `MissedMoveTest.*SurviveAHandover`.
