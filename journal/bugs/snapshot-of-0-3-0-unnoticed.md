# A restored snapshot from before the upgrade was not recognized

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** The last snapshot was taken under 0.3.0, as is usual before an upgrade. A VM is added afterwards. The control plane is rebuilt
from the snapshot, and `export` runs before the hosts reach it.

**Observed:** Exit status 0, without the VM.

**Cause:** Such a snapshot lacks the key `index-offset`, and a replica then assumed an intact store
([export-before-rejoin-prints-backup](export-before-rejoin-prints-backup.md)).

**Fix:** A missing key counts as 0. Every revision takes a Raft entry, so only a restore puts the revision above the Raft index.

**Cost:** A store that was restored under an earlier release can look restored once more at the upgrade. `export` and upward steps then wait until every
managed host has rejoined or is evicted.

**Test:** `tests/regression/control/snapshot-of-0-3-0-unnoticed.py`.

**In 0.5.0:** the index offset is deleted, and every start waits ([unconfirmed-state.md](../unconfirmed-state.md)).
