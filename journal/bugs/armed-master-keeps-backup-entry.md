# After a failover to a VM with an armed move, the new host's bridge keeps the old master

Status: fixed. Found by an independent model tester of adopted hosts, through random operations.

Severity 2. Promises: IS7, MV1.

**Trigger:** two VMs list one address. The first has migrated to h2 and is the master. The second becomes the master on h1 while its move to h2 is armed.

**Observed (6 of 6):** 0 of 20 frames from h2 for the address reached the new master.

**Cause:** both ways to move the bridge's entry failed. The classifier masked the advertisement's source ([migrated-guest-stays-diverted](migrated-guest-stays-diverted.md)). And `notify_bridge` wrote no owner change frame, because it took every VM with a port on the host for a local guest. The second cause alone sufficed if a rule denied the advertisements to h2's guests. For the same reason, that frame could go to the relay of a guest that had not arrived, where the classifier drops it.

**Fix:** `notify_bridge` skips a VM that is on another host, unless the bridge has seen its arrival.

**Test:** `tests/regression/adoption/armed-master-keeps-backup-entry.py`, which has that rule.
