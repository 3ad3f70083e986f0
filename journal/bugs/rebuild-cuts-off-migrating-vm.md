# The `apply` that refills an empty etcd cuts off a guest whose live move is armed

Status: open. Severity 2. Found by an independent model tester of restores.

**Trigger:** a move is armed, etcd is lost without a backup, and the current export, which lists the VM on its new host, is applied.

**Observed:** exit status 0, and 0 of 50 frames reach the guest, which still runs on its old host.

**Cause:** `decide_join` refuses a host that the store lacks before it records the armed moves of its Hello, so the placement becomes
a cold one. By the code, the same holds for a move between two hosts that were added after the backup.

**Not attempted:** the store would have to keep reports of hosts that it refuses, and to expire them without a presence key.
Until then, list each VM on the host where its guest runs, and arm the move again after the `apply`.

**Test:** `tests/regression/control/rebuild-cuts-off-migrating-vm.py`, an expected failure.
