# A guest behind a firewall bridge loses the frames of a migration's downtime

Status: fixed. Found by an independent model tester of adopted hosts.

Severity 2. Promises: MV1, AD19.

**Trigger:** a live migration of an adopted VM whose port is a veth pair to another bridge, which has its TAP device.

**Observed (3 of 3):** 0 of 100 frames for the paused guest arrived, and the host had no error.

**Cause:** `LeavingGuests::follow_tables` skipped every port that is no TAP device.

**Fix:** it follows the veth pair to the TAP device on the peer's bridge. It reads that device's queue, lengthens it for the time of the move and lifts its shaper and the port's. The classifier holds the frames at the veth port while the length changes.

**What remains:** if that bridge has several TAP devices and none has the VM's `fe` address, overlayd does not know the guest's, and the host's error says that the migration will lose frames.

**Tests:** `firewall-bridge-migration-loss.py` and `firewall-bridge-shaper-loss.py` in `tests/regression/adoption`.
