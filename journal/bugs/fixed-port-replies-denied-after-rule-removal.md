# Fixed port replies denied after rule removal

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** Two VMs talk UDP from port 500 to port 500, and the first sender's rule is removed. 80 of 80 allowed requests of the other VM arrive, but no reply in 40 s (300 s by the code). `trace` says that the reply is allowed.

**Cause:** The flow stayed recorded as the peer's for 300 s, so the VM's requests opened none.

**Fix:** The first denied datagram [ends such a flow](../rule-history.md), and the VM's next request opens its own. That one datagram is still lost.

**Test:** `tests/regression/public_reports/fixed-port-replies-denied-after-rule-removal.py`, and `AServerReopensAnEndedFlowOnlyWithEqualPortsOrARuleForThePort` in `tests/policy`.
