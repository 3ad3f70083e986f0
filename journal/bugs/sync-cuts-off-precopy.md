# `sync` cuts off a migrating guest for the whole pre-copy phase

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** after `vm move --wait` from an unmanaged host, its next `sync` left the running guest with 0 of 20 frames.

**Cause:** the view put an armed VM on its new host, and `sync` replaced the guest's entry with a sticky one on the VXLAN device.

**Fix:** a controller's inventory has the VM's present host, and every host's entries lead there. On the old host the guest's
entry only stops being sticky, so its first frame from the new host moves it. Where no host reports the arrival (an inventory
file, an unmanaged new host), the same holds for a port with a carrier, the entry, and the VM's `fe` address or name.

**Cost:** none. A file does not say that a move is armed, so a third host that reads one exported meanwhile still sends to the new
host early.

**Tests:** `tests/regression/adoption/sync-cuts-off-precopy.py`, `SyncKeepsTheEntryOfARunningGuestUntilItsArrivalIsReported`,
`SyncLeadsToTheOldHostOfAnArmedMove`.
