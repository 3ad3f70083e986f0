# While `overlayd` is down, an unidentified port hears the bridge's floods

Status: open. Severity 2. Found by an independent model tester of adoption.

**Test:** `tests/regression/adoption/known-k11-new-port-hears-floods.py`, an expected failure.
