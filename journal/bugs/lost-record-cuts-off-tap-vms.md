# A lost adoption record cuts off a host without adopted VMs at its next reboot

Status: fixed if overlayd runs between the loss and the reboot. Found by an independent model tester of adopted hosts, through random operations.

Severity 1. Promises: B1, RS7, AD5.

**Trigger:** all guests of an adopted host are `tap` or vhost-user VMs. Its `adoption.json` is lost, overlayd restarts, and later the host reboots.

**Observed (3 of 3):** 0 of 20 frames reached the guest, and the host had no error.

**Cause:** overlayd restored the record, and adopted its host without one, only if it had an adopted VM. But every VM needs the classifier to rewrite UDP port 4789 to `vxlan_receive_port`.

**Elsewhere:** a reboot with an empty state directory, and a new host with the adopted hosts' configuration.

**Fix:** overlayd restores the record whenever its host is managed and it owns the classifier.

**What remains:** [empty-disk-cuts-off-tap-vms](empty-disk-cuts-off-tap-vms.md).

**Tests:** `lost-record-cuts-off-tap-vms.py` and `tap-vm-keeps-kernel-guests.py` in `tests/regression/adoption`.
