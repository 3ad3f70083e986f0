# Beside a dead route, a held frame or its too-big signal is late

Status: open, with no attempt in code. Severity 3. Found by simulation seeds 8215390 and 437 (`--faults stage,partition,black-hole`).

**8215390:** at a round trip of 600 ms, an oversize frame waits 6.3 s for its signal. Its lane meets a dead route, fenced ports and a change of format, and each costs further rounds of markers and probes.

**437:** a frame waits through a partition of 5.9 s. The pair needs 96 ms to find a working route, and its lane's path is dead as well. The lane still tests that path when the next partition begins, 106 ms later, and the frame then times out.

**Tests:** `simulation_open_late_signal` and `simulation_open_timeout_between_partitions`, expected failures.
