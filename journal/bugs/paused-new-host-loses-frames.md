# Paused new host loses frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's new host is paused for 4 s (2.5 s suffices) across the switch-over. Every frame for the VM is lost from the guest's stop until the pause ends, about 780 at 200 frames/s. No timeout has expired, and the old host reaches the controller, so the row in docs/limits.md does not apply.

**Likely cause:** Read, and it agrees with the counters. The old host releases the TAP device with its unread frames 1 to 2 s after the hypervisor's exit, unless it knows of the arrival (src/daemon/migration/migration_queue_manager.cc:305). It then still accepts the VM's frames, and drops them as `drop_no_adopted_port`, because a port without a slot counts as ready (src/bridge/guest_directory.cc:76).

**Test:** `tests/regression/record/paused-new-host-loses-frames.py`.
