# A `sync --interval` that still runs after `take-over` cuts off every migrating VM

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** the procedure of docs/adoption.md as written. Step 2 starts `sync --interval`, and no step stops it. A VM then
migrates between two adopted hosts.

**Cause:** `sync_entries` (src/adopt/commands.cc:56-83) checks neither that the host is unmanaged nor who owns the traffic. It replaces
the guest's sticky bridge entry with one on the VXLAN device (src/adopt/fdb_sync.cc:20), and the bridge then discards the frames that
overlayd injects on that device. overlayd does not restore its entry, because `static_macs_` says that it has written it
(src/bridge/port_binder.cc:291).

**Test:** `tests/regression/adoption/sync-on-adopted-host.py`, an expected failure.
