# Incus late event blocks guest

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A failed migration's "Running" event follows its final one, which Incus allows before 7.4. After its next restart the instance is never reported, and stays blocked.

**Likely cause:** `src/adopt/incus_migrations.cc:43` records the finished operation again, and `src/controller/discovery/port_step.cc:38` ignores the port. Read.

**Test:** `tests/regression/public_reports/incus-late-event-blocks-guest.py`.
