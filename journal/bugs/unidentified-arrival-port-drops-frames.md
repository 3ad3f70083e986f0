# A migrating guest loses the frames that it sends before overlayd has identified its new port

Status: open. Severity 3. Found by an independent model tester of adoption.

**Trigger:** a move between adopted hosts is armed. The new host's overlayd is stopped for 1 s, during which the TAP device appears and the guest resumes. The journal saw the same from load alone.
**Expected:** 200 of 200, late. **Observed:** 51 of 200 lost, 2 of 2 runs (and 1 of 1 on 3967c97).
**Control:** the same pause after the port was identified: 0 lost.
**Cause (from the journal, not traced):** an unidentified port is blocked (`drop_no_adopted_port`), not held, and the libvirt hook waits only for the VM's entry.
**Elsewhere:** a newly started guest's first frames.

**Test:** `tests/regression/adoption/unidentified-arrival-port-drops-frames.py`, an expected failure.
