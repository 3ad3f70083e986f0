# Finalize skips unshared pairs

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Geneve is blocked between two hosts that share no network yet. `finalize` succeeds, although three pages say that it tests every pair. Their first common network loses every frame, with no fallback and no rollback.

**Likely cause:** Only a host's present peers and its four witnesses are tested: src/controller/transport/path_check.cc:91. Read.

**Test:** `tests/regression/operator/finalize-skips-unshared-pairs.py`.
