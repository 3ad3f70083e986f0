# A move from or to an unmanaged host loses frames for seconds after the arrival

Status: three causes fixed; the runs themselves were not traced. Severity 3. Finding L of the [promise check](../promise-check.md), seeds 7000, 7004 and 7005.

**Observed:** The loss lasted for over 1 s beyond the arrival. One arrival was recorded after 17 s, while the new host's take-over was running.

**Cause:** [Such a move](../../docs/moves.md#a-move-from-or-to-an-unmanaged-host) follows the tables alone, and its old host passes nothing on. So the loss lasts until the arrival
has been reported and recorded, and each sender has applied it. The agents wait for the RTNL lock, which other programs on that machine held for up to 16 s.

**Fix:** The controller took the arrival only from the process that the inventory lists as the host's owner, which during an owner change is the wrong one. It now takes it from either.
[restart-forgets-arrival](restart-forgets-arrival.md) and [old-host-reannounces-migrated-guest](old-host-reannounces-migrated-guest.md) had the same effect.

**Not tried:** The same seeds after the fixes.

**Test:** `test_overlayd_reports_an_arrival_while_its_host_is_listed_as_unmanaged` in `tests/control/test_inventory.py`.
