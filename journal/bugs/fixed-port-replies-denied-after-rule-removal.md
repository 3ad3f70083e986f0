# Fixed port replies denied after rule removal

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** Two VMs talk UDP from port 500 to port 500, and the first sender's rule is removed. 80 of 80 allowed requests of the other VM arrive, but no reply in 40 s (300 s by the code). `trace` says that the reply is allowed.

**Likely cause:** `src/policy/connection_table.h:96` keeps the accepted flow, and so the VM's requests open none of its own. Read.

**Test:** `tests/regression/public_reports/fixed-port-replies-denied-after-rule-removal.py`.
