# Order of a kernel's frames across a move

**Problem.** An unmanaged host changes from a VM's old host to its new one without a drain. The new host orders the two streams by timing, and a slow path to the old host reordered frames.

**No receiver can give both order and delivery without a delay bound.** Let the kernel send frame A to the old host, and then frame B to the new one. VXLAN has no sequence number, and the kernel sends no marker.
Until A arrives, that run looks the same to both hosts as one in which A was never sent. B has to be delivered in the second run, so it is delivered after some finite wait in the first run too.
If A takes longer than that wait, it is either dropped or delivered behind B.

**Decision.** It is dropped, and counted as `drop_late_after_move`. The new host records each direct stream before its first frame, so that holds across its restart as well.
The wait of 5 ms and a pull thus chooses between delay and loss, and no longer affects order.

**What the argument does not cover** is a kernel that returns to the old host while its direct frames still wait. It does that when it learns from a late frame of the VM.
[stalled-old-host-reorders-unmanaged-frames](bugs/stalled-old-host-reorders-unmanaged-frames.md) has the fix, the rejected options and the remaining interval.

**Test:** `NoPulledFrameFollowsADirectOneEvenAfterARestart` in `tests/datapath/unmanaged_peer_test.cc`.
