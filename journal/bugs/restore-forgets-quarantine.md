# A restore forgets a VNI's quarantine, and frames reach another tenant

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** after the backup, network red (VNI 100) is added, and removed while h2 is cut off from the controllers,
so VNI 100 is quarantined. etcd is restored and the current export is applied. h2 is still cut off, and is neither
evicted nor restarted. Network blue asks for VNI 100, and its VMs have the MAC addresses and hosts that red's had.

**Observed:** it exits 0, and 50 of 50 frames from blue's VM on h1 reach red's VM on h2. The runbook's step 5 does not
name h2: `needs_readback` is set only if a stage has changed since the backup.

**Cause:** quarantines exist only in the store, and nothing recorded that hosts may hold tables of the lost
history.

**Fix:** the recovery quarantines every VNI without a network, until 2 s after every managed host has saved
the recovery's tables or is evicted. `status` shows the others as `needs_readback`.

**Cost:** after a restore, a dead host blocks `network add` until it is evicted.

**Test:** `tests/regression/control/restore-forgets-quarantine.py`, and `tests/control/test_restore.py`.
