# Large applies fill etcd with live keys, and the runbook's recovery does not free them

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** many large applies in a row. The script uses a quota of 16 MiB and applies of about 1 MB.

**Observed:** after three rounds 16.0 of 16.8 MB are in use, applies still fail, and `status` exits 1.

**Cause:** a checkpoint kept 100 entries whatever their size, and every chunk in their range.

**Fix:** it keeps entries until they exceed 2 MiB, and deletes every other chunk up to its sequence. A replica
deletes its own chunks if it loses the comparison or fails to write one.

**Wrong guesses and remaining gaps:** the audit log stays bounded by count, as documented. An event lists at
most five names of each kind.

**Cost:** a replica that is over 2 MiB behind a checkpoint reloads the store, and its hosts rejoin.

**Test:** `tests/regression/control/full-etcd-stays-full.py`, and `tests/control/test_restore.py`.
