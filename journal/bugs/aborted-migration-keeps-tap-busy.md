# Aborted migration keeps tap busy

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use, with real libvirt: a VM with a fixed TAP name is destroyed and started during its migration. The start fails with "interface already exists" for 1 to 2 s. A single attempt missed that time in 2 of 3 runs, so the script makes three.

**Likely cause:** Read: `overlayd` keeps the device open (src/daemon/migration/migration_queue_manager.cc:19 and 295).

**Test:** `tests/regression/cloud/aborted-migration-keeps-tap-busy.py`.
