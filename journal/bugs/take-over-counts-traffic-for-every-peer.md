# Take over counts traffic for every peer

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** The cause of finding 7 in `journal/where-time-goes.md`, which had no test. With 35,000 VMs on 1,000 hosts and one unicast flow of 7,500 frames a second, `take-over` estimates its hold at 1,035 to 1,586 MiB and refuses, also when repeated.

**Likely cause:** Confirmed: the result depends on where the destination's MAC address sorts. The member `hold_` starts the counting (`src/bridge/owner_change.h:127`) before the constructor fills `destination_map` (`src/bridge/owner_change.cc:72`). Frames of that interval count as unknown destinations, which `get_traffic` adds to every peer (`src/bridge/destinations.cc:71`).

**Test:** `tests/regression/limits/take-over-counts-traffic-for-every-peer.py`.
