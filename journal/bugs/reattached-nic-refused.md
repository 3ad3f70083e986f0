# A vhost-user VM is refused for as long as an earlier user of its MAC address runs

Status: fixed, unless the host gets the removal and the addition in one update. Severity 1. Found by an independent model tester of guests' devices.

**How it showed:** a running guest's NIC was unplugged and its VM removed. A VM with another name got that address, and its guest answered 0 of 5 pings for 30 s, in 3 of 3 runs.

**Cause:** every record of a running guest with the same VNI and address under another name counted as a rename, which reserves the port for that guest. The network's name was not compared either.

**Fix:** a record is marked once its VM has left the host's tables. It then reserves nothing and gets no link, and still keeps its guest out of another network.

**Still open:** [a removal that the host does not see](reattached-nic-looks-renamed.md).

**Cost:** a guest whose VM is removed and added again under another name no longer reaches it by the old name.

**Tests:** `test_address_of_a_removed_vm_is_not_reserved_for_its_running_guest` in `tests/daemon/test_port_identity.py`, `tests/regression/devices/reattached-nic-refused.py`.
