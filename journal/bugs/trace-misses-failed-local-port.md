# Trace misses failed local port

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `trace` says `local` for a failed port on the source's own host. From another host it says `destination_port_failed`.

**Likely cause:** The port is checked only for the verdict `forwarded` (`src/controller/trace.cc:120`).

**Test:** `tests/regression/rules/trace-misses-failed-local-port.py`.
