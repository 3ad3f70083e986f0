# A move from or to an unmanaged host loses frames for seconds after the arrival

Status: open, not traced. Severity 3. Finding L of the [promise check](../promise-check.md), seeds 7000, 7004 and 7005.

**Observed:** The loss lasted for over 1 s beyond the arrival. One arrival was recorded after 17 s, while the new host's take-over was running.

**Cause:** [Such a move](../../docs/moves.md#a-move-from-or-to-an-unmanaged-host) follows the tables alone, and its old host passes nothing on. So the loss lasts until the arrival
has been reported and recorded, and each sender has applied it. Why that took so long is unknown. The agents wait for the RTNL lock, which other programs on that machine held for up to 16 s.

**Not tried:** The same seeds on an idle machine.

**Test:** None. The delay is in the agent or the controller, and no trigger is known.
