# Incus late event blocks guest

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**How it showed:** A failed migration's "Running" event follows its final one, which Incus allows before 7.4. After its next restart the instance is never reported, and stays blocked.

**Cause:** The late event recorded the finished operation again, so the port stayed a leaving one, which the controller dropped.

**Fix:** The agent ignores the events of the last 4,096 finished operations, and [a leaving port is added](locked-guest-never-reported.md).

**Test:** `tests/regression/public_reports/incus-late-event-blocks-guest.py`.
