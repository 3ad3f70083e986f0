# A replayed lease message of an earlier process loses or delays frames

Status: fixed. Severity 2. Found by simulation seeds 12221884 and 12219968.

**A request (12221884):** one from the sender's previous process made the receiver expect the first sequence numbers again, and so did the next one of the present process. The sender refused the resulting gaps, along with their lost frames.
A request that has the receiver's digest seed is not a process's first, and now resets nothing.

**A reply (12219968):** a handover forgot the newest answered request, so a reply from 12 s earlier became a round trip sample. The sender then polled its restarted peer only every 2 s. The handover state now has that time.

**Tests:** `RetransmissionTest.ReplayedRequestOfTheSendersLastProcessKeepsTheNumbers`, `simulation_replayed_reply_after_handover`.
