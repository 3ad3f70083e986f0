# Move resets rule counts

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A host's last VM of a network moves away. A used rule then shows 0 frames and `rule drops` is empty, with no restart and no host named.

**Cause:** A host erased a network's counts and samples with its last VM, and only present members were asked.

**Fix:** A host keeps them for the last 1,024 networks that it has left, and the controller asks all connected hosts. The command has the revision that added the network, so a reused VNI starts from 0. A stalled host outside the network now delays both commands by up to 3 s.

**Test:** `tests/regression/rules/move-resets-rule-counts.py`.
