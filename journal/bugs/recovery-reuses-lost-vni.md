# A recovery reuses a VNI whose earlier network is newer than the backup

Status: fixed. Severity 1. Found while fixing other restore bugs.

**Observed:** red was added after the backup, and removed while one of its hosts was absent. The file that ended the restore gave its VNI to blue, which received 50 of 50 frames of red.

**Cause:** the quarantine was lost with the history, and the recovery checked only the backup's networks.

**Fix:** a Hello lists the host's networks. A network that a host has was allowed by the lost history. The `apply` is refused for one that neither the backup
nor any host has, if it has VMs on a host that reported and on an absent one.

**Cost:** such a network must wait for the absent host, as it would after the recovery. Hosts of 0.3.0 list nothing, so a network with only such hosts is not checked.

**Test:** `tests/regression/control/recovery-reuses-lost-vni.py`.
