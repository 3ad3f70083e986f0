# `sync` cuts off a migrating guest for the whole pre-copy phase

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** a live migration from an unmanaged host to an adopted one: `vm move --wait`, and then the old host's periodic `sync`.

**Observed** 5 s later, with the guest still on the old host: 0 of 20 frames from a managed host, and 0 of 20 from a guest on its own bridge.
Repeated in 3 of 3 runs. The control (no `sync` yet) gets 20 and 20.

**Cause:** `build_host_view` (src/adopt/host_view.cc:77-87) places an armed VM on its new host. src/adopt/fdb_sync.cc:20 then replaces the guest's
bridge entry with a sticky one on the VXLAN device.

**Test:** `tests/regression/adoption/sync-cuts-off-precopy.py`, an expected failure.
