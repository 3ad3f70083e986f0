# Upgrading a host that 0.2.0 adopted corrupts and loses broadcasts

Status: fixed. Severity 2. Found by an independent model tester of the fix for broadcast-cost-quadratic, which caused it.

**How it showed:** during the repeated `take-over`, both guests lost about 10 broadcasts, and one got overlayd's encoding of a shared copy.

**Cause:** overlayd shared copies as soon as the new classifier knew the ports, while that of 0.2.0 still had the relays.

**Fix:** copies are shared only while the new classifier is the owner. The owner never returns to the old one.

**Test:** `tests/regression/adoption/upgrade-corrupts-broadcasts.py`.
