# A handover or restart on a migration's old host loses the paused guest's whole queue

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** The guest resumed on its new host while the old host's overlayd started or handed over. 0 of 50 queued frames followed it.

**Cause:** The workers answered the pull before the control thread had opened the guest's TAP queues.

**Fix:** Until the control thread has examined an adopted VM's port once, the first batch waits as it does for a shaper.

**Cost:** The guest's frames resume that much later. If the control thread is over 3 s late, the queue is still lost, as a [shaper's](stopped-control-thread-loses-shaped-frames.md) is.

**Test:** `tests/regression/adoption/handover-loses-paused-guest-queue.py`, also with `--crash`.
