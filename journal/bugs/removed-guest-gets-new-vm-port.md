# A new VM is connected to the guest of a VM that was removed while overlayd was down

Status: fixed. Severity 2, a regression of 59429b6. Found by an independent model tester of recent fixes.

**Trigger:** a TAP device is in its guest's namespace, and its VM is removed while `overlayd` is stopped. A later VM has the same network, `mac` and `interface`.
It got no device, and the removed guest answered 5 of 5 pings for it.

**Cause:** the device's descriptor and its entry in the runtime record were kept for good, in case the tables were outdated.

**Fix:** a start with a controller's tables drops both for every VM that is not on the host (`TapDevices::forget_other_devices`).

**Test:** `tests/regression/devices/removed-guest-gets-new-vm-port.py`.
