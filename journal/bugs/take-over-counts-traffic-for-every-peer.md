# Take over counts traffic for every peer

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** The cause of finding 7 in `journal/where-time-goes.md`, which had no test. With 35,000 VMs on 1,000 hosts and one unicast flow of 7,500 frames a second, `take-over` estimates its hold at 1,035 to 1,586 MiB and refuses, also when repeated.

**Cause:** The hold started the classifier's counts before the destinations were in its map. Those frames counted as unknown destinations, which are added to every peer.

**Fix:** `Destinations` fills the map in its constructor, before the hold exists.

**Test:** `tests/regression/limits/take-over-counts-traffic-for-every-peer.py`.
