# K14: a flood that overflows an AF_XDP uplink costs another tenant frames

Status: open. Severity 2. Found by a developer who read the code. The rest of [K14](k14-uplink-overflow-drops-other-tenant.md).

**How it shows:** Guests on 16 hosts flood a host with one worker for 5 s, up to eight times. Another tenant, which sends up to 5,000 frames/s, lost 445 to 2,238 frames in one flood,
in 3 of 3 runs at a load average of about 70 on 32 cores. A single flood caused loss in 2 of 3 runs. With 4 or 8 flooding hosts and 500 frames/s, the uplink overflowed
but nothing was lost in 3 runs. An idle machine, a vhost-user uplink and the same flood on a UDP uplink were not measured.

**Probable cause:** Only a UDP uplink makes the worker limit its senders, so the overflow outlasts the 500 ms for which missing frames are requested.

**Not tried:** Driving `SenderLimits` from the fill level of the receive ring.

**Test:** `tests/regression/core/k14-xdp-overflow-drops-other-tenant.py`, an expected failure.
