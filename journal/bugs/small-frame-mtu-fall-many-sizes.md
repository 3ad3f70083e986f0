# A fall of the MTU below 1,200 bytes loses frames without a signal if the traffic has many sizes

Status: fixed. Severity 2. Found by an independent model tester with a record of all frames.

**Observed:** 218 to 428 frames got no signal when the MTU fell to 700 under sizes of 100 to 1,100 bytes.

**Cause:** `SmallFrameLosses::on_gap` tried only the first 64 sizes of a gap as the threshold.

**Fix:** it tries every size, in one pass with a sum for each.

**Cost:** up to 624 additions for each unacknowledged frame, when a path's digest shows a gap.

**Test:** `tests/regression/record/small-frame-mtu-fall-many-sizes.py`, and `SmallFrameLoss` in `tests/datapath/small_frame_loss_test.cc`.
