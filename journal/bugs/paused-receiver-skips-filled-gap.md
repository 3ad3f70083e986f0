# A paused receiver skips a gap whose retransmission waits in its socket

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** each pause of 700 ms lost the frames of the gaps that were open at its start.

**Cause:** the timeout was checked after the first batch of the backlog.

**Fix:** a worker whose timer is over 100 ms late skips no gap for 50 ms and a round trip. Waiting only for the backlog would lose the frames that had not been requested yet.

**Cost:** if the sender is silent, the frames behind the gap wait that much longer.

**Tests:** `RetransmissionTest.PausedReceiverReadsTheAnswerBeforeItSkipsAGap`, `tests/regression/core/paused-receiver-skips-filled-gap.py`.
