# A restore forgets a VNI's quarantine, and frames reach another tenant

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** after the backup, network red (VNI 100) is added, and removed while h2 is cut off from the controllers,
so VNI 100 is quarantined. etcd is restored and the current export is applied. h2 is still cut off, and is neither
evicted nor restarted. Network blue asks for VNI 100, and its VMs have the MAC addresses and hosts that red's had.

**Observed:** it exits 0, and 50 of 50 frames from blue's VM on h1 reach red's VM on h2. The runbook's step 5 does not
name h2: `needs_readback` is set only if a stage has changed since the backup.

**Cause:** quarantines and `all_time_members` exist only in the store, and `export` omits them. The recovery `apply`
also releases a quarantined VNI that the file lists (src/inventory/edit.cc:137), and nothing records which hosts may
still hold tables of the lost history.

**Test:** `tests/regression/control/restore-forgets-quarantine.py`, an expected failure.
