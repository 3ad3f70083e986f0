# A moved VM's old host relays its address even once a local VM has it as a further address

Status: fixed. Severity 2. A regression of aa65a52, found by an independent model tester of that commit.

**How it showed:** A VM moved off a host and was removed. Its MAC address then went into `extra_macs` of a VM on that host, which got 0 of 20 frames from an unmanaged host.

**Cause:** `StaleEntryRelay` forgot a move only at the same VM's next change of placement.

**Fix:** It forgets the move when the network is in its tables and has no VM with that address. No cost is known.

**Test:** `tests/regression/adoption/relay-takes-further-address.py`.
