# A legacy guest whose driver loads during a restart has no network

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A QEMU 7.2 guest with a legacy device loads its driver while `overlayd` restarts, and brings its interface up afterwards. It has no network from then on, and the host shows no error.

**Cause:** QEMU 7.2 forgets the features, so the backend infers them from the receive ring. It did so from an empty ring, and never again.

**Fix:** while the features are lost and no ring has had a buffer, the backend creates no queue. It infers them at the first kick that follows a buffer.

**Test:** `tests/regression/ports/restart-before-link-up-cuts-off-legacy-guest.py`.
