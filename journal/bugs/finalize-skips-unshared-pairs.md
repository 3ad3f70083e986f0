# Finalize skips unshared pairs

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Geneve is blocked between two hosts that share no network yet. `finalize` succeeds, although three pages say that it tests every pair. Their first common network loses every frame, with no fallback and no rollback.

**Cause:** A host asked only the hosts of its tables, and dropped the control messages of any other.

**Fix:** An authentic echo is answered from any address, without state for its sender. The check of `finalize` sends all hosts one list of the fleet, and one end of each pair asks, 128 hosts at a time. Hosts of earlier releases cannot answer a stranger, so they keep the earlier coverage, and a warning names them.

**Test:** `tests/regression/operator/finalize-skips-unshared-pairs.py`.
