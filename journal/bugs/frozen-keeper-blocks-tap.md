# A frozen device keeper keeps a restarted overlayd from its TAP devices

Status: fixed. Severity 3. The cost of [tap-restart-loses-frames](tap-restart-loses-frames.md). Found by an independent model reviewer of that fix.

**How it shows:** the keeper is in a ptrace stop, which SIGCONT does not end, as in a frozen cgroup. After a restart, each local `tap` port fails with `Device or resource busy`.

**Cause:** the keeper has the device's only open file, and does not answer.

**Not tried:** killing the keeper would lose the descriptors of moved devices and the owned nftables tables. `pidfd_getfd` needs ptrace access, which Yama can deny.

**Why the earlier fix stays:** without it, every restart loses frames.

**Fix:** `overlayd` [supervises the keeper](../device-keeper.md), and kills a silent one. A running `overlayd` has every device, so it loses nothing by that.
Only a keeper that froze within about 3 s before the stop, or after it, is killed at the start and takes the queued frames with it.

**Test:** `tests/regression/core/frozen-keeper-blocks-tap.py`.
