# A route that gets over 110 ms shorter makes the sender deliver frames twice

Status: fixed where frames have [sequence numbers](k27-brief-outage-loss.md). Severity 2. Found by a developer, as the limit of [route-change-repeats-frames](route-change-repeats-frames.md).

**How it showed:** in 40 detours of 0.3 s, which each lasted about 0.4 s, 155 of 240 frames arrived twice.

**Cause:** a marker on the short route overtook the frames by more than 110 ms, which counted as proof of their loss.

**Failed attempt:** waiting longer after a fall of the round trip helps only if the pair had measured the detour. It remains for [frames without numbers](adopted-receiver-outage-loss.md).

**Fix:** the marker now opens a gap, and the missing frames are sent again under their own numbers. The receiver remembers each by number and hash, and discards its late original.
Of 238 frames, 220 were sent again and none arrived twice.

**Tests:** `RetransmissionTest.EndOfABriefDetourNeitherRepeatsNorReordersFrames`, `tests/regression/core/long-route-change-repeats-frames.py`.

**Since 0.5.0:** that fix repeated frames in 4 of 45 runs, where a marker lifted a fence ahead of the late originals. Frames are now [sent again only behind a fence that outlasts them](../resend-behind-fence.md), with or without numbers.
