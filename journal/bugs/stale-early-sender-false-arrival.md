# Arming a move back to an earlier host finishes it at once, and cuts off the running guest

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**Trigger:** A guest on a persistent TAP device once sent a frame before the classifier was attached to its port. It migrates away, and its move back is armed.

**Observed:** The move finished by itself, and 0 of 20 frames passed in either direction, in 3 of 3 runs.

**Cause:** The classifier notes such a frame in `early_map`. Only an arrival consumed the entry, so that of an ordinary start counted at the next arrival.

**Fix:** Every identification of a port consumes the entry, and it counts only on a port with a carrier.

**Not tried:** By reading, `claimed_mac` can be as outdated after a cold move from a port that keeps its carrier, such as a veth device.

**Test:** `tests/regression/adoption/stale-early-sender-false-arrival.py`.
