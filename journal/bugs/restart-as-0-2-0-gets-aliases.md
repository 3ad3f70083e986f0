# A host that restarts as 0.2.0 is sent aliases under its earlier lease

Status: open. Severity 2. The rest of [restart-as-previous-release-gets-aliases](restart-as-previous-release-gets-aliases.md). The script loses 100 of 100 frames from a further address.

**Why that fix does not carry over:** the only start gate of 0.2.0's build with both formats is the file `fenced-until`, and it ignores a time more than 2.1 s ahead. A lease lasts 3 s.
Writing that file would shorten the loss, and was not attempted. A restart as 0.3.0 first avoids it.

**Test:** `tests/regression/tenants/restart-as-0-2-0-gets-aliases.py`, an expected failure.
