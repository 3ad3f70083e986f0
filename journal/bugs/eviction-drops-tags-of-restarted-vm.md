# Eviction drops tags of restarted vm

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** docs/maintenance.md:17 says that reporting hosts need no `vm move` before `evict`. A VM with a tag restarts on another host, and the dead one is evicted within 15 s of that, or before it. The VM returns with the default tags, and passes the rule that denied it.

**Cause:** The eviction removed the declared entry, so the new port added a reported one.

**Fix:** A declared VM that follows its port, and whose settings differ from a reported VM's, stays as a stopped VM of another reporting host. Any host can then claim it at once.

**Rejected:** Waiting for the pending claims. It would not help a VM that restarts after the eviction.

**Test:** `tests/regression/operator/eviction-drops-tags-of-restarted-vm.py`.
