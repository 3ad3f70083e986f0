# A guest on a bridge above its TAP port reaches the host's stack while overlayd is down

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** The documented bridge setup, and overlayd stops with SIGTERM. The guest sends UDP to the host's underlay address.

**Observed:** A service on the host gets 10 of 10, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The nftables table of `StackIsolation` (src/io/tap/stack_isolation.cc) belongs to the process.

**Fix:** `PersistentIsolation` repeats the rule for the guest's bridge in the table `overlayd-guests`, which no process owns. Its content follows
from the devices alone, so a handover needs no state. The owned table stays, because `nft flush ruleset` leaves only that one.

**Cost:** While `overlayd` is down, a flush of the ruleset opens the bridge, and an address that the operator gives the bridge does not work.
An earlier release does not maintain the table.

**Test:** `tests/regression/devices/bridged-guest-reaches-stopped-host.py`.
