# With FRR, the old host announces a migrated guest again, and its move never ends

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** On FRR hosts, an idle guest migrates from an adopted host to an unmanaged one. The new host's agent, or the controller (`--controller`),
is down for about 2 s around the switchover.

**Observed:** The move stays armed, and adopted hosts do not reach the guest until it sends again. The old host's bridge entry returns from the VXLAN
device to the old port 25 ms after the hypervisor's exit. FRR announces that, which replaces the new host's learned entry, and withdraws it once the
old port has gone. No host then has a bridge entry for the guest.

**Cause:** `PortBinder::invalidate_device` (src/bridge/port_binder_groups.cc) makes `set_location` write the static entry again, although the guest
has left; the event that calls it was not traced. The agent reports an arrival only from a present bridge entry (`has_guest` in
src/adopt/host_sync.cc), and src/controller/discovery/port_step.cc ignores that the old port has gone.

**Fix:** The controller [records the arrival](paused-vm-move-never-ends.md) once the old port has gone, without the new host's forwarding entry.

**Test:** `tests/regression/connectors/old-host-reannounces-migrated-guest.py`.
