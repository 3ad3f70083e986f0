# An eviction during a recovery drops the tags of a VM that restarts

Status: fixed. Severity 1. Found by an independent model tester of the fixes to the controller's commands.

**Trigger and effect:** A dead host is evicted before the `apply` of a restore. Its tagged VM restarts elsewhere with the default tags, and passes the rule that denied it.

**Cause:** The recovery left out all VMs of an evicted host.

**Fix:** It gives another reporting host the declared VMs with an operator's settings, as any eviction does.

**Test:** `tests/regression/operator/recovery-eviction-drops-tags.py`.
