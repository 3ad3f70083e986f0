# A second drop soon after a first one is lost on a distant pair

Status: fixed. Severity 2. Found by an independent model tester of the fix for [repeated requests](repeated-requests-exhaust-budget.md), which had caused half of it.

**How it showed:** at a round trip of 400 ms, one of two frames that were dropped 20 ms apart was lost.

**Cause:** the sender ignored a gap's requests for 150 ms after an answer, even if they listed another frame. A receiver that knew the round trip did not request that frame before the first answer. Either wait exceeded the frame's timeout.

**Fix:** from a round trip of 100 ms on, a further loss gets its own request within 10 ms. That lists only the new frames, is always answered, and asks for no end message.

**Failed attempts:** repeating the whole request at each loss, and the separate request alone, sent each lost frame nine times. The gap then advances with every answer, so no request looked like a repeated one. The sender now ignores any that begins within its last answer.

**Cost:** up to 100 further requests a second for each lossy path of a distant pair.

**Tests:** `RetransmissionTest.SecondDropInAGapIsRequestedAtOnce`, `tests/regression/core/second-drop-request-ignored.py`.
