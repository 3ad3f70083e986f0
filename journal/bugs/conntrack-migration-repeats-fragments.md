# With conntrack on the bridge, a migration repeats the fragments of the old host's guests

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** 81 to 1,930 of 3,000 fragments for the migrating VM arrived more than once.

**Cause:** The classifier relays only one copy of a flooded unicast frame, and expected a frame's copies in a row. The bridge floods a
reassembled datagram and fragments it for each port in turn, so every port's fragments looked new.

**Fix:** A later fragment with the same addresses on the same port belongs to the current frame, and the frame records the port that
has claimed it. The generation of a broadcast and the suppressed tunnel copy for a local gateway follow the same record.

**Cost:** Behind an ingress shaper nothing marks the start of a frame. If the bridge starts or stops flooding between two fragments
there, the rest of that datagram can be misjudged. That was not measured.

**Test:** `tests/regression/adoption/conntrack-migration-repeats-fragments.py`.
