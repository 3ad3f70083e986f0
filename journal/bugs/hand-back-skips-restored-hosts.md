# Hand back skips restored hosts

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** etcd is restored, with a current export, from a snapshot that precedes a wave. `rollback --hand-back` then prints "handed back 0 of 0 hosts" and exits 0, with the same result. docs/maintenance.md asks for a repeated `take-over` only without a snapshot. By the code, a host that `host add` brings back is skipped too; an evicted one that joins again with its disk was seen to be unmanaged and adopted.

**Likely cause:** A file has no `adoption`, and the snapshot lacks it: src/inventory/edit.cc:318, src/controller/adoption/fleet_service.cc:236. Read.

**Test:** `tests/regression/operator/hand-back-skips-restored-hosts.py`.
