# Flooded unicast reported as denied

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** On an adopted host, an allowed flow's first frame after a pause appears in `rule drops` and `rule list` as denied, with a bystander as its destination. That misleads the audit's step 4.

**Likely cause:** Replies on the bypass refresh no bridge entry, so the bridge floods, and each local copy is counted and sampled (`src/bridge/classifier/guest_port.h:292`).

**Test:** `tests/regression/rules/flooded-unicast-reported-as-denied.py`.
