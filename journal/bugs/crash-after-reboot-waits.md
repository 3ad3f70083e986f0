# After a reboot without controllers, every later crash counts as a reboot

Status: fixed. Severity 3. Found by an independent model tester of the core.

**Trigger:** a host goes live on its witnesses' confirmation. Later it is cut off, and `overlayd` restarts.

**Observed:** it waits for a controller or a witness, and not even its local VMs can talk.

**Cause:** only a save writes `state-copy`, and restored tables counted as saved.

**Fix:** a host that goes live without a controller's tables saves them. The runtime record still marks them as
provisional, so the next process goes on asking the witnesses.

**Cost:** one more save at such a start.

**Test:** `tests/regression/core/crash-after-reboot-waits.py`.
