# Beside a dead route, a held frame or its too-big signal is late

Status: open, with no attempt in code. Severity 3. Found by simulation seeds 8215390 and 437 (`--faults stage,partition,black-hole`).

**8215390:** at a round trip of 600 ms, an oversize frame waits 6.3 s for its signal. Its lane meets a dead route, fenced ports and a change of format, and each costs further rounds of markers and probes.

**437:** a frame waits through a partition of 5.9 s. The pair needs 96 ms to find a working route, and its lane's path is dead as well. The lane still tests that path when the next partition begins, 106 ms later, and the frame then times out.

**14000219**, without a dead route: a large frame is delivered just before its receiver changes its worker count. The sender hands over, the MTU falls, and the frame gets a late signal after the sender's crash. It is not traced.
The seed passes before the [last frames survived that change](worker-change-loses-frames.md), and also on a build with that fix but without the later ones. 1,200 seeds with only such faults pass.

**15045862:** after a filter and lost control packets, a large frame waits 2 s in its sender. It is not traced.

**Tests:** `simulation_open_late_beside_filter`, `simulation_open_late_signal`, `simulation_open_signal_after_worker_change` and `simulation_open_timeout_between_partitions`, expected failures.
