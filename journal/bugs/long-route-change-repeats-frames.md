# A route that gets over 110 ms shorter makes the sender deliver frames twice

Status: open for a detour that the pair has not measured. Severity 2. Found by a developer, as the limit of [route-change-repeats-frames](route-change-repeats-frames.md).

**How it showed:** in 40 detours of 0.3 s, which each lasted about 0.4 s, 155 of 240 frames arrived twice.

**Cause:** a marker on the short route overtakes the frames by more than 110 ms, which counts as proof of their loss. The path is not FIFO then.

**Fixed part:** if the pair's round trip has just fallen, the marker must follow the frame by that decrease plus 55 ms, up to 2 s.
In virtual time, routes of 150 to 900 ms that were in use for 10 s now end without a repeat.

**Cost:** for one old round trip after such a fall, lost frames are sent again that much later.

**Still open:** the script has 141 to 155 repeats with that fix. Its detours end before a round of replies has confirmed their delay, and until then the
estimator takes a slow reply for a pause. The same holds if requests take a faster path than the frames. To the sender, such a detour is an outage. Waiting a packet's lifetime
before each repeat would tell them apart, but would stall every pair for 2 s after any loss of its last frames.

**Not tried:** repeating on another source port, behind a fence that lasts 2 s. A pair whose 16 ports are all in use would stall for that long.

**Tests:** `ResendTest.FramesOnAMuchLongerRouteThatWasInUseArriveOnce`. `tests/regression/core/long-route-change-repeats-frames.py` is an expected failure.
