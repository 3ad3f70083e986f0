# A TAP device that the operator created keeps a queue of 1,000 frames

Status: fixed. Severity 2. Found while removing the lab's `txqueuelen 10000` (T1).

**How it showed:** by reading. `overlayd` gave 8,192 only to devices that it created, and the lab lengthened the others, so no test had the default.

**Cause:** `open_device` configured only new devices. The kernel drops what a guest sends beyond the queue while the worker is busy or paused.

**Fix:** `open_device` raises the length of an existing device to 8,192. The lab leaves it alone.

**Cost:** a device keeps the longer queue after its VM is removed.

**Test:** `TapDeviceTest.RaisesTheDefaultQueueLengthOfAnExistingDeviceAndKeepsALargerOne`.
