# An outage that ends before a reply is overdue loses its frames if they are over 4,095 of one path

Status: fixed for networks with `loss_repair`. Severity 2. What remains of [brief-outage-exceeds-window](brief-outage-exceeds-window.md).

**How it shows:** one flow of 60,000 frames/s at a round trip of 60 ms loses the frames of an outage of 90 ms. By calculation, a near pair needs over 100,000 frames/s on one path.
The end of a detour reorders frames for the same reason.

**Cause:** the sender notices an outage after up to 20 ms, plus two round trips or 20 ms. From a round trip of 20 ms it [does not pause early](steady-loss-builds-backlog.md). A receiver takes a distance over 4,095 for an earlier number.

**Considered, not built:** the receiver could count positions from its newest packet, and the sender could name the missing multiple of 8,191. Beyond a span of 4,095, a late original
cannot be told from a new frame, so that would turn the reordering at a detour's end into repeated frames. The headers have no further bits that both formats reserve.

**Test:** `tests/regression/core/distant-outage-exceeds-window.py`, an expected failure.

**Release 0.5.0:** with the 32-bit numbers of [loss repair](../loss-repair.md), no window remains. The script, with that setting, lost 0 of 120,000 frames (one run), and is no expected failure any more. An outage is still repaired only within the budget of 1 MiB, which this one just fits.
