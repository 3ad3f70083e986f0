# Learned entry leads to dead host

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** An unmanaged host dies, and its VM restarts on an adopted one, which drops its first frames for the 15 s wait. An unmanaged peer keeps sending unicast to the dead host until the VM sends to it, or its entry ages.

**Likely cause:** Confirmed by the entry: src/adopt/fdb_sync.cc:161 removes a contradicting entry only if it has `extern_learn`.

**Test:** `tests/regression/cloud/learned-entry-leads-to-dead-host.py`.
