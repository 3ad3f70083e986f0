# Beside a dead route, a held frame or its too-big signal is late

Status: two of its four cases are fixed. Severity 3. Found by simulation seeds 8215390 and 437 (`--faults stage,partition,black-hole`).

**8215390:** at a round trip of 600 ms, an oversize frame waits 6.3 s for its signal. Its lane meets a dead route, fenced ports and a change of format, and each costs further rounds of markers and probes.

**437:** a frame waits through a partition of 5.9 s. The pair needs 96 ms to find a working route, and its lane's path is dead as well. The lane still tests that path when the next partition begins, 106 ms later, and the frame then times out.

**14000219**, without a dead route: a large frame is delivered just before its receiver changes its worker count. The sender hands over, the MTU falls, and the frame gets a late signal after the sender's crash. It is not traced.
The seed passes before the [last frames survived that change](worker-change-loses-frames.md), and also on a build with that fix but without the later ones. 1,200 seeds with only such faults pass.

**15045862:** after a filter and lost control packets, a large frame waits 2 s in its sender. It is not traced.

**Fix for 14000219:** the receipts stayed in the crash log of a worker that no longer received their path. They now move with the last frames (`WorkerChange.ADeliveredFrameGetsNoSignalWhenTheMtuThenFalls`).

**Fix for 15045862:** that of [the adoption behind a filter](adoption-behind-filter-holds-frames.md) (`simulation_large_frame_beside_filter`).

**8215390 and 437** are not fixed, and have no test. Changes to the product have shifted their schedules.
