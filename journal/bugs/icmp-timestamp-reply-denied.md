# Icmp timestamp reply denied

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** Under a rule that allows all ICMP, 0 of 10 timestamp replies arrive.

**Cause:** Echo was the only ICMP query that was tracked.

**Fix:** Timestamp, information, address mask, node information and extended echo are tracked too, each with a key of its own.

**Test:** `tests/regression/public_reports/icmp-timestamp-reply-denied.py`, and `AnIcmpQueryAdmitsOnlyItsOwnReply` in `tests/policy`.
