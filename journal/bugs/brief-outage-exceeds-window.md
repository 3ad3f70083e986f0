# A brief outage loses its frames if they are over 4,095 of one path

Status: open, with no attempt in code. Severity 2. Found by an independent model tester of the sequence numbers.

**How it shows:** one flow of 60,000 frames/s loses all frames of an outage of 90 ms. At 30,000 frames/s and a round trip of 6 ms, an outage of 80 ms loses its last 500, because new frames arrive faster than the gap is filled.
The end of a detour reorders frames for the same reason.

**Cause:** a number has 13 bits, so a distance over 4,095 counts as an earlier number. The sender pauses only after 110 ms of silence, however many frames are unacknowledged.

**Left to try:** a send window of about 4,000 frames for each numbered path. Acknowledgements are requested at most every 20 ms, which would limit a path to 200,000 frames/s, and the
window would also limit it to 4,000 frames in each round trip. It therefore needs faster acknowledgements, and measurements of its cost.

**Test:** `tests/regression/core/brief-outage-exceeds-window.py`, an expected failure.
