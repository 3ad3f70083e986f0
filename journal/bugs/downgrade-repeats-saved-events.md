# Events are repeated after a handover to 0.3.0 and a restart

Status: fixed. Severity 3. Found by an independent model tester of the core.

**Trigger:** 100 events wait. Restart, handover to 0.3.0, a subscriber reads all 100, restart as this build.

**Cause:** the old process leaves the file at a handover, and 0.3.0 never updates it (`EventStream::write_queues`, `load_events`).
A handover's target overwrites it without reading it. The source could remove it at the commit, since a new target writes it again at once.

**Fix:** a process that has handed over to 0.3.0 removes the file.

**Cost:** none. A stop, a start as 0.3.0 and a handover to this release still give neither the saved events nor their count.

**Tests:** `tests/regression/core/downgrade-repeats-saved-events.py`.
