# The `apply` that ends a restore lifts a quarantine, and frames reach another tenant

Status: fixed. Severity 1. Found by an independent model tester of restores.

**Trigger:** the backup quarantines VNI 100 for the absent h2, and the file gives that VNI to another network.

**Observed:** exit status 0, and 50 of 50 frames crossed tenants.

**Cause:** the recovery released every quarantined VNI of the file, assuming that the lost history had.

**Fix:** a host that rejoins during a recovery records its table revision. The file may reuse a VNI that the backup quarantines, or gives
to another network, only once each managed member has shown tables past the backup's, or is not in the file.

**Remaining gap:** if the backup has neither the old network nor its quarantine, only a current file keeps the VNI unused. For a removal
that the backup lacks, a later revision is evidence but no proof.

**Cost:** such a recovery waits for an absent member, until the file omits it or the network.

**Test:** `tests/regression/control/recovery-releases-quarantined-vni.py`, and `tests/control/test_recovery.py`.
