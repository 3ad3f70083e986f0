# Paused vm move never ends

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use, with real libvirt: a paused VM is migrated. Its move stays armed until it is resumed. Meanwhile the hook cancels its next migration, and the empty old host refuses `take-over`. No retry helps. A NIC whose link is down also left the move armed, even after the link came up.

**Likely cause:** Confirmed: only a frame ends an armed move, and src/controller/discovery/port_step.cc:58 ignores that the old port has gone.

**Test:** `tests/regression/cloud/paused-vm-move-never-ends.py`.
