# A frozen device keeper keeps a restarted overlayd from its TAP devices

Status: open. Severity 3. The cost of [tap-restart-loses-frames](tap-restart-loses-frames.md). Found by an independent model reviewer of that fix.

**How it shows:** the keeper is in a ptrace stop, which SIGCONT does not end, as in a frozen cgroup. After a restart, each local `tap` port fails with `Device or resource busy`.

**Cause:** the keeper has the device's only open file, and does not answer.

**Not tried:** killing the keeper would lose the descriptors of moved devices and the owned nftables tables. `pidfd_getfd` needs ptrace access, which Yama can deny.

**Why the earlier fix stays:** without it, every restart loses frames.

**Test:** `tests/regression/core/frozen-keeper-blocks-tap.py`, an expected failure.
