# A live migration loses the frames of the downtime beyond the new TAP device's 1,000

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** plain use. An adopted VM that receives 10,000 frames/s migrates with a downtime of 300 ms, QEMU's default limit. Its
ports have the default `txqueuelen` of 1000, and the guest reads up to 50,000 frames/s.

**Cause:** `LeavingGuests::open_guest` (src/daemon/leaving_guests.cc:70) raises the queue of the old port only. The new host writes the
transferred frames in one burst, and a relay's write succeeds whether or not the guest's queue has room.
tests/adopt/migrating_guests.py hides this, because it creates every port with `txqueuelen 16384`.

**Test:** `tests/regression/adoption/migration-overflows-new-tap.py`, an expected failure.
