# Icmp timestamp reply denied

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** Under a rule that allows all ICMP, 0 of 10 timestamp replies arrive.

**Likely cause:** `src/policy/packet.h:100` tracks only echo among the ICMP queries. Read.

**Test:** `tests/regression/public_reports/icmp-timestamp-reply-denied.py`.
