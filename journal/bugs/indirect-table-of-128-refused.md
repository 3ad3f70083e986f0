# A frame in an indirect table of 128 descriptors was dropped as invalid

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Cause:** `Virtqueue::append_chain` charged the descriptor that points to the table against the limit of 128.

**Fix:** only descriptors of buffers count. A chain has at most one table, so the work stays bounded. A frame for the guest
that exhausts the limit in a later merged buffer is now dropped alone, where it used to stop the ring.

**Test:** `tests/regression/devices/indirect-table-of-128-refused.py`.
