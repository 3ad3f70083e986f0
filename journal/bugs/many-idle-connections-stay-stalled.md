# Many idle connections stay stalled

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A VM has 8,000 idle TCP connections that are older than the tracking, and their server sends on all at once. About half are still stalled after 60 s. In one run of 1,000 s, 774 ended with ETIMEDOUT.

**Cause:** A table has 512 slots for the requests of probes, which are read once a second, while TCP's retransmissions get ever rarer.

**Fix:** A request whose slot is taken goes to one of 13,000 that all VMs of the host share. Each VM keeps its own 512, so a flood cannot stop another tenant's probes. Reading more often was rejected: retransmissions come in bursts, so the result would depend on the control thread's delay. It costs 2 MiB, and 4 MiB on an adopted host.

**Test:** `tests/regression/rules/many-idle-connections-stay-stalled.py`.
