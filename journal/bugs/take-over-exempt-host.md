# A failed `take-over` of an exempt host takes its traffic all the same, and `hand-back` cannot return it

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** `take-over` of an exempt host failed, `overlayd` had the traffic all the same, and 0 of 20 frames arrived.

**Cause:** the command first asked the controller after the owner had changed.

**Fix:** it makes a dry run of that edit among its checks. A first `take-over` that fails later, but before the owner changes,
removes its classifier.

**Tests:** `tests/regression/adoption/take-over-exempt-host.py`,
`test_take_over_that_fails_before_the_owner_changes_removes_its_classifier`.
