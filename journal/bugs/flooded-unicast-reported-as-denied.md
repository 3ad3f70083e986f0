# Flooded unicast reported as denied

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** On an adopted host, an allowed flow's first frame after a pause appears in `rule drops` and `rule list` as denied, with a bystander as its destination. That misleads the audit's step 4.

**Cause:** The bridge floods a frame whose destination it has forgotten, and the classifier counted and sampled each local guest's copy.

**Fix:** A copy for a guest that does not have the destination address is still judged, but neither counted nor sampled.

**Test:** `tests/regression/rules/flooded-unicast-reported-as-denied.py`.
