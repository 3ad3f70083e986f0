# A NIC that is plugged again during an armed move stays blocked

Status: fixed. Found by an independent model tester of adopted hosts.

Severity 2. Promises: AD14, AD5.

**Trigger:** while an adopted VM's move is armed, its hypervisor closes the TAP device, keeps running, and opens another one with the same `fe` address.

**Observed (3 of 3):** 0 of 20 frames in either direction 8 s later, and the host's error names the new port as blocked.

**Cause:** overlayd has a copy of the TAP descriptor for the frames of the downtime, and released it only when the process exited. The closed device kept its carrier and the VM's identity.

**Elsewhere:** the exit of the first process that was found also released the copy if another process had the device by then. The migration then lost the unread frames.

**Fix:** overlayd releases the copy once no other process has the device open. Once a second it reads one fdinfo file, and it searches all processes only if that descriptor has gone.

**What remains:** the closed device exists for 1 to 2 s longer, as after an exit, so a new device cannot take its name in that time.

**Tests:** `replug-in-armed-move.py` and `passed-descriptor-keeps-queue.py` in `tests/regression/adoption`. Neither uses QEMU.
