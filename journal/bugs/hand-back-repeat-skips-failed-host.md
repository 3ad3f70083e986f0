# Hand back repeat skips failed host

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `rollback --hand-back` fails on a host, here for one paused peer, and asks to be repeated. The repeat skips that host and exits 0, and `status` shows it as unmanaged, but `overlayd` has its traffic. Stopping `overlayd`, as docs/adoption.md then permits, cuts off its VMs. One full disk leaves every host in that state.

**Cause:** A hand-back marks its host as unmanaged before the owner changes, which cleared the record by which the command selected hosts.

**Fix:** The command selects by the agent's last report, which etcd keeps, and succeeds only once the report says that the classifier is gone. See [owners.md](../owners.md).

**Test:** `tests/regression/operator/hand-back-repeat-skips-failed-host.py`.
