# Random loss paused lanes for 110 ms

Status: open. Severity 2.

**Observed:** Without `loss_repair`, at 1% random loss, a quiet tenant's p99 round trip was 85, 66 and 72 ms in three runs. Kernel VXLAN had 0.2 ms, and the same build without loss 3 ms.

**Cause:** A lease reply that lacks a path's last frame pauses its lanes (`Path::is_pausing`). A marker then confirms the loss, but may have overtaken the frame, so the lanes stay paused until
the frame is 110 ms old. The path is then fenced, and the frame is sent again. Each 5 s run had 18 fences for 18 or 19 repeated frames, so nearly every pause was for a single drop.

**Test:** `tests/regression/underlay/random-loss-pauses-lanes.py`, which is Extended.
