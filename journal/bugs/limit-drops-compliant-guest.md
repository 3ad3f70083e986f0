# A guest below its limits loses frames as `drop_limit` when `overlayd` reads them late

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** one guest has `broadcast_limit_fps = 100` and sends under 50 broadcasts/s. Another has `rate_limit_mbit = 10` and sends under
5 Mbit/s. Their `overlayd` is paused for 1.2 s. The frames wait in the guests' rings, which never fill.

**Observed:** in 3 of 3 runs, 45 of 200 broadcasts and 495 or 496 of 2,000 unicast frames were lost, all counted as `drop_limit`.
A TAP guest at 80% of its rate lost 371 frames in a pause of 0.5 s.

**Cause:** `src/datapath/guest_input.cc:100-101` and `RateLimiter::try_consume` (`src/datapath/rate_limiter.h:31`). The bucket is charged when a
frame is read, not when it was sent, and it never holds more than the burst. So any time in which the worker does not read the port
turns a steady stream into a burst. By the code, a restart, a large table update and a congested Ethernet uplink do the same.

**Fix:** the bucket also keeps what the rate has yielded since the guest's ring was last known to be empty. A worker that sleeps cannot tell an idle
guest from its own pause, so it wakes every 25 ms while a port has a limit. Only a check that is on time, with an uplink that is not congested, confirms
that idle rings are empty. A guest that never lets its ring run empty cannot save up, because no ring has more than 32,768 frames.

**Cost:** 40 wakeups a second. After a start or a handover, a guest may send up to 6 s of its rate at once until its ring is first found empty.

**Tests:** `tests/regression/stress/limit-drops-compliant-guest.py`, and `tests/datapath/limit_test.cc`.
