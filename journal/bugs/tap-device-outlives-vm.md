# A TAP device stays if its VM is removed while `overlayd` is stopped, and blocks its name

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** stop `overlayd`, run `vm remove` (or the runbook's `vm move --cold`, or `evict`), and start it. Later, give another VM that interface name.

**Observed:** the device stays, with the old VM's mark. `vm add --wait` exits 4 with "tap1 belongs to another VM", and the VM has no port
until someone runs `ip link` on the host. 4 of 4 runs. **Control** (removed while `overlayd` runs): the device is gone and `vm add` exits 0.

**Cause:** a starting process creates ports from the controller's tables, and cleans up only sockets (`remove_stale_sockets`,
src/daemon/port_table.cc:188, called at src/daemon/daemon.cc:300).

**Fix:** A host that starts on a controller's tables first deletes the devices that it created and marked for a VM that is no longer local.
The second mark has the host's address, because several hosts can share a namespace.

**Not chosen, or wrong at first:** Doing that on saved tables too. A restored disk would delete the devices of running guests.

**Cost:** None.

**Tests:** `tests/regression/operator/tap-device-outlives-vm.py`.
