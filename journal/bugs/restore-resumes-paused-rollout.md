# A rollout that was paused after the backup runs again after a restore, if the controllers restart too

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** The backup is saved while the canary bakes. `rollout pause` succeeds. The controllers are killed, and etcd is restored.

**Observed:** Wave 2 takes h2 to `switched` with no command, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** A pause reaches no host, so no history ID reveals the restore (journal/bugs/change-hides-restore.md). Sending the pause to the hosts with a new epoch should reveal it.

**Test:** `tests/regression/control/restore-resumes-paused-rollout.py`, an expected failure.
