# Large applies fill etcd with live keys, and the runbook's recovery does not free them

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** many large applies in a row. The script uses a quota of 16 MiB and applies of about 1 MB.

**Observed:** after three rounds 16.0 of 16.8 MB are in use, applies still fail, and `status` exits 1.

**Cause:** `write_checkpoint` (src/store/change_log.cc:230) keeps the last 100 entries whatever their size, and with
them the chunks of every superseded checkpoint in that range. Each replica writes its own checkpoint's chunks, and
leaves them if it loses the comparison. An `append` that fails part-way leaves its chunks too, and each retry has a new
token. Only a later checkpoint deletes any of them, and that needs space first.

**Test:** `tests/regression/control/full-etcd-stays-full.py`, an expected failure.
