# A full hold pool lengthens a handover's pause for every tenant

Status: open. Severity 3. The remainder of [held-frames-handover-pause](held-frames-handover-pause.md), which has the earlier attempts.

**Observed.** With one full pool of the default size, another tenant waited 104 ms, against 21 ms with an empty one, on a loaded machine. Nothing was lost.

**Cause.** Frames that wait for a peer are serialized and imported within the pause. Only those that wait for a guest are copied ahead.

**Test.** `tests/regression/stress/full-hold-pool-delays-handover.py`, an expected failure. Its control needs an idle machine.
