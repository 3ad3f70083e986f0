# Handover loses migration frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** A move's old host is handed over around the hypervisor's exit. All frames of the downtime are lost. The script fixes the order with a partition of 2.5 s, which alone loses nothing. Without any fault, 5 of 20 moves with a handover at a random time lost frames: in one the downtime's, and in the others 12 to 30 from another guest of the old host, as the TAP device vanished.

**Likely cause:** Confirmed by the new process's log: "found no process with TAP device ... open; overlayd needs CAP_SYS_PTRACE". The handover does not pass on the duplicated TAP descriptors. The device goes with the old process, and the new one looks for a hypervisor that has exited (src/daemon/migration/migration_queue_manager.cc:133, src/io/tap/guest_queues.cc:141).

**Test:** `tests/regression/record/handover-loses-migration-frames.py`.
