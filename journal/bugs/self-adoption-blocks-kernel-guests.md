# Self-adoption cut off kernel VXLAN guests that start after `overlayd`

Status: fixed. Severity 1. A regression of 5c37579, found by an independent model tester of that fix.

**Trigger:** A managed host with a `tap` VM and a `vxlan_receive_port` was never taken over. After a reboot, `overlayd` starts before the guests of a kernel VXLAN bridge.

**Observed:** The host adopted itself for good, and those guests got 0 of 20 frames.

**Cause:** A bridge without guests at one moment counted as unused.

**Fix:** Only a host with adopted VMs adopts itself. That reopens [empty-disk-cuts-off-tap-vms](empty-disk-cuts-off-tap-vms.md).

**Test:** `tests/regression/adoption/self-adoption-blocks-kernel-guests.py`.
