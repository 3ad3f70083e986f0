# A migration loses the unread frames if a firewall bridge has several TAP devices and none has the VM's `fe` address

Status: open. It is the remainder of [firewall-bridge-migration-loss](firewall-bridge-migration-loss.md), and was found while that was fixed.

Severity 3. Promise: MV1.

**Observed:** the paused guest's frames do not follow it. The old host's error names the VM from the time when the move is armed.

**Cause:** overlayd does not know which TAP device is the guest's, and reading another would take a running guest's frames.

**Not tried:** selecting the device by the VM's `interface` name or by the firewall bridge's forwarding entry for the VM's address.

**Test:** `tests/regression/adoption/ambiguous-tap-migration-loss.py`, an expected failure.
