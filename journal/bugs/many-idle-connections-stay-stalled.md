# Many idle connections stay stalled

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A VM has 8,000 idle TCP connections that are older than the tracking, and their server sends on all at once. About half are still stalled after 60 s. In one run of 1,000 s, 774 ended with ETIMEDOUT.

**Likely cause:** A table has 512 hashed slots for probe requests, read once a second (`kProbeRequestCount` in `src/policy/connection_table.h`, `src/policy/unknown_replies.h:25`). Each round of retransmissions resumes at most 512.

**Test:** `tests/regression/rules/many-idle-connections-stay-stalled.py`.
