# Aborted migration keeps tap busy

Status: open, narrowed. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use, with real libvirt: a VM with a fixed TAP name is destroyed and started during its migration. The start fails with "interface already exists" for 1 to 2 s. A single attempt missed that time in 2 of 3 runs, so the script makes three.

**Cause:** `overlayd` looked for the hypervisor's exit once a second, and closed its copies of the descriptors at the following check.

**Fix:** It watches the hypervisor through a pidfd, and closes the device 10 ms after the exit. See [paused-new-host-loses-frames](paused-new-host-loses-frames.md).

**Open:** The release first searches all processes for another holder. That and its calls wait for the RTNL lock, as does the close itself. The script passed once, and failed three times on an overloaded machine.

**Test:** `tests/regression/cloud/aborted-migration-keeps-tap-busy.py`.
