# Paused vm move never ends

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use, with real libvirt: a paused VM is migrated. Its move stays armed until it is resumed. Meanwhile the hook cancels its next migration, and the empty old host refuses `take-over`. No retry helps. A NIC whose link is down also left the move armed, even after the link came up.

**Cause:** Only a frame that the new host had noticed ended an armed move.

**Fix:** The entry of an armed move records that the old port has gone. The controller then records the arrival, unless the new port still awaits its guest.

**Test:** `tests/regression/cloud/paused-vm-move-never-ends.py`.
