# Held frames are lost if both processes of `take-over` or `hand-back` are killed

Status: open. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Observed:** 50 of 50 held frames are lost. With only the command killed, none.

**Why it stays:** The frames are in a TAP device's queue, which Linux frees with its last descriptor. Each further holder survives one more kill, and
no number of them survives all. `overlayd` cannot be the last one, because a hand-back must work while it is down. It is the case of a crash of whatever has a
frame. The part that can be fixed is: one kill loses at most one packet, and traffic resumes after two.

**Not tried:** A queue that belongs to no process, such as a `plug` qdisc. Nothing would release it after the kills, so the traffic would stop until the next command.

**Review:** An independent model reviewer rejected this argument: a running `overlayd` or keeper could also hold the descriptor. That fix was **not tried**.

**Test:** `tests/regression/adoption/killed-commands-lose-held-frames.py`, an expected failure.
