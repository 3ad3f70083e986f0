# Restart forgets arrival

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A guest migrates from an unmanaged host while the new host's `overlayd` is down for 8 s. The arrival is never reported. Until the guest sends, it gets no unicast, and nothing from its own host. Remote broadcasts arrive. A restart at once, or an adopted old host, passes.

**Cause:** Only a frame that the new host had noticed ended an armed move. It polled the classifier for that frame only in an ordered move.

**Fix:** It polls in an unordered move too. The entry of an armed move also records that the old port has gone. The controller then records the arrival, unless the new port still awaits its guest.

**Test:** `tests/regression/cloud/restart-forgets-arrival.py`.
