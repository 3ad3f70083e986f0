# The `apply` that refills an empty etcd cuts off a guest whose live move is armed

Status: fixed. Severity 2. Found by an independent model tester of restores.

**Trigger:** a move is armed, etcd is lost without a backup, and the current export, which lists the VM on its new host, is applied.

**Observed:** exit status 0, and 0 of 50 frames reach the guest, which still runs on its old host.

**Cause:** `decide_join` refused a host that the store lacks before it recorded the armed moves of its Hello, so the placement became
a cold one. The same held for hosts that were added after a backup. An `apply` could also overtake the hosts' Hellos.

**Fix:** the store keeps the reports of such hosts until the recovery ends. They need no expiry, because no tables change meanwhile.
The `apply` waits until each host of the file has reported, or 3 s after the replica has loaded the store.

If both hosts of a move are absent or run 0.3.0, the network's other hosts report it, and must agree.

**Cost:** that wait. A move that no host can report [stays open](rebuild-cuts-off-unreported-move.md).

**Tests:** `rebuild-cuts-off-migrating-vm.py`, `early-rebuild-cuts-off-migrating-vm.py` and `rebuild-cuts-off-move-of-absent-hosts.py` in `tests/regression/control`.
