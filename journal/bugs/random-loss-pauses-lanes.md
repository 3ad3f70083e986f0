# Random loss paused lanes for 110 ms

Status: fixed. Severity 2.

**Observed:** Without `loss_repair`, at 1% random loss, a quiet tenant's p99 round trip was 85, 66 and 72 ms in three runs. Kernel VXLAN had 0.2 ms, and the same build without loss 3 ms.

**Cause:** A lease reply that lacks a path's last frame pauses its lanes (`Path::is_pausing`). A marker then confirms the loss, but may have overtaken the frame, so the lanes stay paused until
the frame is 110 ms old. The path is then fenced, and the frame is sent again. Each 5 s run had 18 fences for 18 or 19 repeated frames, so nearly every pause was for a single drop.

**Fix:** A marker that finds exactly one frame missing, on a path and peer that have not been silent since, ends the pause, as it already did for a frame that may exceed the MTU.
The frame is not given up: it is still sent again if no later one follows. Three runs then had a p99 of 3.7 to 3.9 ms, and 0 to 2 fences.

**Cost:** An outage that silences nothing and takes only one frame of a path now loses that frame, like any drop in the middle of a stream.

**What remains:** Two of the three runs still had a maximum of 111 ms. Their counters fit two missing frames, which pause the lanes as before.

**Test:** `tests/regression/underlay/random-loss-pauses-lanes.py`, which is Extended.
