# A non-IP or multicast frame that exceeds a guest's unmergeable buffers gets no event

Status: open. Severity 3. The rest of [small-buffer-gets-no-signal](small-buffer-gets-no-signal.md). `drop_buffer_too_small` and the VM's `received_drops` count it.

**Cause:** an event belongs on the sender's host, and no message carries one between hosts. Not attempted in code.

**Test:** `tests/regression/devices/small-buffer-gets-no-event.py`, an expected failure.
