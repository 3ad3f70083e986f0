# A fence that was lifted while `/run` was full returns at a later restart, and 3 s of frames are delivered twice

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** Geneve is filtered, so h1 fences the path from h2. h1's runtime tmpfs fills, the filter is removed, and the pair returns to Geneve. The space is
freed. Six seconds later, with everything healthy, h1's `overlayd` is restarted with SIGTERM.

**Observed:** in 3 of 3 runs, 843 to 848 of about 7,700 frames were delivered a second time, up to 3 s late.

**Cause:** `InboundPaths::lift_fences` (`src/protocol/transport/inbound_paths.cc:221-226`) clears the fence in memory before it writes, its callers ignore the result, and the
write is never retried. The record keeps the fence, and the next process loads it (line 46) although the file is flagged incomplete:
`RecordFile::load_entries` discards only two kinds of entry then. That process reports the old `fenced_at` as the path's last delivery, so
the sender repeats all its copies.

**Fix:** The same as for [full-run-blocks-fallback](full-run-blocks-fallback.md): no change of the record fails, and no process trusts a file that lacks one.

**Cost:** See there.

**Tests:** `tests/regression/stress/full-run-repeats-frames.py`, and `RecordFileTest`.
