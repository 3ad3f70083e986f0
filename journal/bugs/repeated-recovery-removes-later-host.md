# Repeating the apply of a restore removes a host that it has added

Status: fixed. Severity 1. Found by an independent model tester of the fixes to the controller's commands.

**Trigger and effect:** The `apply` adds a host that has joined since the export. The same command, repeated, removes that host and its running VMs.

**Cause:** The file counted as current. A file without a revision is never checked at all.

**Fix:** `apply` refuses any file that lacks a connected host which reports its ports and has VMs. `evict` removes such a host. A recovery with an eviction also counts as an edit after its own export, whose repetition would add that host again.

**Test:** `tests/regression/operator/repeated-recovery-removes-later-host.py`.
