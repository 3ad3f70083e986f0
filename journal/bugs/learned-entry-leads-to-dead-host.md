# Learned entry leads to dead host

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** An unmanaged host dies, and its VM restarts on an adopted one, which drops its first frames for the 15 s wait. An unmanaged peer keeps sending unicast to the dead host until the VM sends to it, or its entry ages.

**Cause:** The agent never corrected an entry that the kernel had learned from an unmanaged host.

**Fix:** It replaces that entry while a managed host reports the VM as running.

**Test:** `tests/regression/cloud/learned-entry-leads-to-dead-host.py`.
