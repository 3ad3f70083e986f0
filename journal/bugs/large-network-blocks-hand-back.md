# Large network blocks hand back

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** A host's networks grow past 131,072 remote addresses (135,000 VMs in the script; by calculation, 511 VMs with 256 `extra_macs` suffice). Every `hand-back` and `take-over` then fails with "retry, or reload it ...: Argument list too long", so the host has no way back to the kernel. The failed hand-back leaves it unmanaged in the inventory while `overlayd` forwards. No document names the limit.

**Likely cause:** Confirmed by the error and the threshold. `destination_map` has 131,072 entries (`src/bridge/classifier/owner_change.h:13`), and `Destinations::set_networks` throws (`src/bridge/destinations.cc:55`). `src/adopt/adoption.cc:192` has made the host unmanaged before.

**Test:** `tests/regression/limits/large-network-blocks-hand-back.py`.
