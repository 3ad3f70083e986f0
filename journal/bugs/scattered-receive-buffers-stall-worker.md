# A guest's scattered receive buffers on many queues delay other tenants

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A guest with 32 queue pairs offers valid receive buffers that are scattered over untouched pages. Each batch of 64 frames for it delays another tenant by 60 to 110 ms.

**Cause:** a long chain paused only its own queue, so one batch took such a chain on each of 32 queues.

**Fix:** a paused queue pauses the device, until the worker has polled its other ports.

**Test:** `tests/regression/ports/scattered-receive-buffers-stall-worker.py`.
