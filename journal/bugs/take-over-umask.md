# `take-over` with umask 027 leaves the host adopted, but unable to attach ports or change rules

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** with umask 027, `take-over` changed the owner and failed. 20 of 20 denied frames then passed, and no new port
was attached.

**Cause:** root created the adoption record with mode 0640, and `overlayd` reads it as its own user.

**Fix:** `overlay-adopt` sets its umask to 022. A repeated `take-over` rewrites an unreadable record first, and every one checks
that the state directory is writable before the owner changes.

**Tests:** `tests/regression/adoption/take-over-umask.py`.
