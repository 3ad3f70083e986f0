# A migration on an overloaded machine loses the frames in the old port's shaper

Status: open. Found by repeating the migration scripts at a load average of about 150.

**Observed:** 13 of 300 frames followed the guest in two runs of `migration-htb-shaper.py`, and 124 of 300 in one of `known-k2-migration-shaper.py`.

**Likely cause, not traced:** Both counts are about 1 s at the shaper's own rate. The old host waits 1 s for the shaper (`kPortTimeout`), and the control
thread lifts the rate with netlink calls that wait for the machine's RTNL lock. No fix was tried.

**Tests:** Those scripts and `k2-migration-ifb-shaper.py` depend on that second, so they are in `extended.txt`. There is no deterministic test yet, for
the lifted rate or for this loss.
