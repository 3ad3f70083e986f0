# A restarted VM leaves its declared tags by sending from another address

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A declared VM with a denied tag restarts on another host. No status file names its port, whose address is the VM's with the first byte `fe`. Its first frame has another source, which becomes a reported VM with the default tags.

**Cause:** `select_new_mac` accepts any source behind such a port, and `known_vms` has only the VMs of that host.

**Fix:** The report has the port's own address, and the controller refuses the port if that is derived from another VM's.

**Test:** `tests/regression/cloud/restarted-vm-sheds-declared-tags.py`.
