# A reboot with an empty state directory cuts off an adopted host that has no adopted VM

Status: fixed. Severity 1. The rest of [lost-record-cuts-off-tap-vms](lost-record-cuts-off-tap-vms.md).

**Observed:** 0 of 20 VXLAN frames reach its `tap` guest. The host's error asks for `take-over`, which ends the outage.

**Cause:** Without the record or an adopted VM, nothing says that the host was adopted, so nothing redirects UDP port 4789 to `vxlan_receive_port`.

**Attempt (5c37579, undone):** Such a host adopted itself unless a kernel VXLAN device was in use at that moment. The script passed, but hosts that nobody had taken over then had two
lasting outages without a fault: [self-adoption-blocks-kernel-guests](self-adoption-blocks-kernel-guests.md) and [removed-receive-port-drops-vxlan](removed-receive-port-drops-vxlan.md).

**Fix:** `take-over` writes `Host.adoption`, with the uplinks and the hook type, into the inventory, and the host finds it in its tables. A host that 0.4.0 adopted, or that a recovery from a file restored, has none until `take-over` is repeated.

**Test:** `tests/regression/adoption/empty-disk-cuts-off-tap-vms.py`.
