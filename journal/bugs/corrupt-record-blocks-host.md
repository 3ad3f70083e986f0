# One damaged bit in `RUNTIME/record` cuts a peer off for good, or keeps `overlayd` from starting

Status: fixed. Severity 3. Found by an independent model tester of the core.

**Trigger:** `overlayd` on h1 crashes, and one bit of a fence time in its record is inverted. h1 restarts. Later its peer h2 reboots.

**Observed:** h1 starts without a warning. After its reboot h2 delivers 0 of 2,001 frames to h1 in 10 s (2 of 2 runs), and neither host has an `error`.
With 3 random inverted bits in the record's last 700 bytes, 230 starts gave 11 such outages of over 9 s, and 3 exits with
status 1, "engine state has an invalid time", which the unit would repeat every 100 ms until someone deletes the file.
Empty, truncated and deleted records did no harm (10 tries).

**Cause:** `replay_changes` (src/daemon/record_file.cc) has no checksum. `InboundPaths::InboundPaths` takes `fenced_at` unchecked, so a time
in the future makes `on_marker` never lift a fence and `fence_earlier_epochs` refuse every epoch. `read_time` on other fields throws out of the start.

**Fix:** Each change has a checksum, in a field that 0.3.0 ignores. A damaged record is treated as one that a full directory has lost.

**Cost:** 5 bytes for each change. A damaged length that points beyond the file still looks like an interrupted write, and drops the changes behind it.

**Tests:** `tests/regression/core/corrupt-record-blocks-host.py`, and `RecordFileTest.InvertedBitYieldsNoEntryThatWasNotWritten`.
