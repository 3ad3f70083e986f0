# A brief fall of the MTU gets no signal on the fast path

Status: fixed, except beside a reordering in a kernel. Severity 1. Found by the simulation.

**How it showed:** A router drops some large frames, and its MTU is back before the sender's probes. The sender raised neither a signal nor a suspected event. With `--fast-path --faults mtu-dip`, 64 of 600 seeds failed.

**Cause:** The receiver's count says how many frames are missing, but only receipts say which, and the classifier kept none.

**Fix:** The classifier writes 104 bytes of each admitted packet of over 576 bytes into a ring, and the worker appends those receipts to its own. The format of the reply is unchanged.
The sender asks no sooner than 20 ms after a frame that its own classifier has sent. Without that wait, a query overtook a frame in 1 of 3,000 seeds, which gave a false event.
The rings take 4 MiB. A merged packet leaves no receipts, so its path is treated as before up to that time.

**Still open:** 2 of 1,700 seeds stay silent. The likely cause, which is not confirmed, is that a frame has overtaken the reported last one inside a kernel, and so makes up for the lost one in the count.
The sender frees the lost frame's record before the next report shows the deficit. Keeping each record for a second report would cost a copy of every large frame's headers, and was not built.

**Tests:** `test_brief_fall_of_the_mtu_signals_exactly_the_lost_frames` and `simulation_fast_path_mtu_dip`. `simulation_open_fast_path_mtu_dip` shows what remains.
