# Trace misses failed local port

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `trace` says `local` for a failed port on the source's own host. From another host it says `destination_port_failed`.

**Cause:** The destination's port was checked only for the verdict `forwarded`.

**Fix:** It is checked for `local` too.

**Test:** `tests/regression/rules/trace-misses-failed-local-port.py`.
