# One batch of a guest's scattered frames stalls the worker for over 100 ms in page faults

Status: fixed. Severity 2. Found by an independent model tester of ports and devices.

**Trigger:** a vhost-user guest with 2 GiB sends 256 valid 1,000-byte frames, once. Each has 127 descriptors that lie 64 KiB apart, in memory that overlayd has not read yet.

**Expected:** another tenant's frames wait at most 10 ms.

**Observed** in 3 of 3 runs: they wait 117 to 152 ms. **Control** (the same descriptors, adjacent): 2 ms.

**Cause:** `TransmitQueue::read_frames` and `read_chain` (src/io/vhost/transmit_queue.cc) bound the descriptors per frame, but not per batch. One batch can take 64 x 128 page faults,
each with the kernel's fault-around. By the code the guest can repeat it, with further memory or after a device reset, which maps its memory anew, and `PortScheduler` charges at most 10 ms for the turn.

**Fix:** a transmit batch ends once its chains have used 512 descriptors, valid or not. In one run on a loaded machine the other tenant's longest delay was 14 ms.

**Failed attempt:** the same bound in `ReceiveQueue` had no effect, because `Backend::send_frames` starts the next batch at once. A guest with scattered
receive buffers can therefore still make one delivery of 64 frames slow.

**Cost:** smaller batches for frames of more than 8 descriptors.

**Tests:** `tests/regression/devices/scattered-frames-stall-worker.py`, and `VhostFaultTest.EndsATransmitBatchAfterAFewHundredDescriptors`.
