# The classifier ignored a routing rule for the TOS

Found at fb0903a8 by an independent model tester of the fast path. With `tos 0x10` on the devices and a rule for that value, 1 or 2 of 100 datagrams arrived.

**Cause:** The route query had no TOS. A rule for source ports was missed likewise.

**Fix:** Each lane is queried with its own TOS, and with its own port if a rule tests that. A rule or a route with an attribute that the classifier does not apply selects the slow path.

**Test:** `tests/regression/fast_path/tos-rule-ignored-by-classifier.py`.
