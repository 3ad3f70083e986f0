# Restarted old host repeats broadcasts

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's old host is restarted after the old port has gone. The broadcasts between the VM and the host's other guests arrive twice, in both directions. `SIGTERM` suffices, and `--crash` uses `SIGKILL`. A pause of 22 s once did the same, 17 s late.

**Cause:** A relayed broadcast's annotation has a generation, which the worker compares with the residencies in the two VMs' slots. The control thread cleared the deleted port's slot while the kept relay still had such frames.
Without a slot, they counted as undelivered.

**Fix:** `GuestDirectory` keeps a lost slot's residency and address indexes for a minute.

**Test:** `tests/regression/record/restarted-old-host-repeats-broadcasts.py`.
