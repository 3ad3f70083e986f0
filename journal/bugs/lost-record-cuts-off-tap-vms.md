# A lost adoption record cuts off a host without adopted VMs at its next reboot

Status: fixed. Found by an independent tester of adopted hosts, through random operations.

Severity 1. Promises: B1, RS7, AD5.

**Trigger:** all guests of an adopted host are `tap` or vhost-user VMs. Its `adoption.json` is lost, overlayd restarts, and later the host reboots.

**Observed (3 of 3):** 0 of 20 frames reached the guest, and the host had no error.

**Cause:** overlayd restored the record, and adopted its host without one, only if it had an adopted VM. But every VM needs the classifier to rewrite UDP port 4789 to `vxlan_receive_port`.

**Elsewhere:** a reboot with an empty state directory, and a new host with the adopted hosts' configuration.

**Fix:** overlayd restores the record whenever its host is managed and it owns the classifier. A managed host with any VM and another `vxlan_receive_port` adopts itself while its stage accepts VXLAN.

**What remains:** without a record or an adopted VM, it does not do so if a kernel VXLAN device on port 4789 may be in use: its bridge has a guest port or an address, or it has no bridge to itself. The classifier could cut those users off, so the host's error asks for `take-over`, which checks them.

**Tests:** `lost-record-cuts-off-tap-vms.py` and `tap-vm-keeps-kernel-guests.py` in `tests/regression/adoption`.
