# Restarted old host repeats broadcasts

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's old host is restarted after the old port has gone. The broadcasts between the VM and the host's other guests arrive twice, in both directions. `SIGTERM` suffices, and `--crash` uses `SIGKILL`. A pause of 22 s once did the same, 17 s late.

**Likely cause:** Read, and a larger backlog makes it likelier. The control thread clears the deleted port's slot while the worker still reads the kept relay. `has_copy` is false without a slot (src/bridge/guest_directory.cc:172), so the rest of the backlog is forwarded again.

**Test:** `tests/regression/record/restarted-old-host-repeats-broadcasts.py`.
