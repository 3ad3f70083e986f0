# A placeholder overrides a declared VM

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A TAP port is silent for 2 s before `vm add --interface` or `vm move` names it. The VM then gets no unicast frame, and gets broadcasts by the default tags, until its guest sends. A `vm move` loses the frames of the downtime.

**Cause:** `select_mac` ignores a match by name on a port with an address mark, and `needs_placeholder` keeps that mark.

**Fix:** A placeholder identifies no port whose name or address another entry has.

**Test:** `tests/regression/cloud/placeholder-overrides-declared-vm.py`.
