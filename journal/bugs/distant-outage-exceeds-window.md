# An outage that ends before a reply is overdue loses its frames if they are over 4,095 of one path

Status: fixed with `loss_repair`; see the last paragraph. Severity 2. What remains of [brief-outage-exceeds-window](brief-outage-exceeds-window.md).

**How it shows:** one flow of 60,000 frames/s at a round trip of 60 ms loses the frames of an outage of 90 ms. By calculation, a near pair needs over 100,000 frames/s on one path.
The end of a detour reorders frames for the same reason.

**Cause:** the sender notices an outage after up to 20 ms, plus two round trips or 20 ms. From a round trip of 20 ms it [does not pause early](steady-loss-builds-backlog.md). A receiver takes a distance over 4,095 for an earlier number.

**Considered, not built:** the receiver could count positions from its newest packet, and the sender could name the missing multiple of 8,191. Beyond a span of 4,095, a late original
cannot be told from a new frame, so that would turn the reordering at a detour's end into repeated frames. The headers have no further bits that both formats reserve.

**Test:** `tests/regression/core/distant-outage-exceeds-window.py`.

**Release 0.5.0:** with the 32-bit numbers of [loss repair](../loss-repair.md), no window remains. The script, with that setting, lost 0 of 120,000 frames (one run), and is no expected failure any more. An outage is still repaired only within the budget of 1 MiB, which this one just fits.

**On a loaded machine** the script failed 4 of 4 runs, with 110 to 3,936 frames lost; release 0.4.0 lost 9,880 to 15,725 beside it. The receiver counted repairs as `duplicates`, so they
probably arrived after it had skipped the gap. By calculation, 5,400 frames take six paced answers of 983 frames, which is just over the gap's timeout of 500 ms.
With answers of twice that size, one run lost nothing, and one lost 1,270 frames without a duplicate, probably to the budget. That change was not measured under congestion, and so was not kept.
The script has no `.xfail`, because it can pass.

**Fix:** an answer now takes up to 8,192 frames, and the budget's pace alone limits its rate. With only that, 3 of 3 runs lost the whole second outage, 6,052 to 7,351 frames, which fits the budget being charged at once.
A full queue passes some frames, so a run that was lost for 20 ms without a break is no longer charged beyond its first 128. Then 3 of 3 runs lost nothing at a load average of about 100, where 2 of 2 had lost 1,874 and 5,560 frames.
