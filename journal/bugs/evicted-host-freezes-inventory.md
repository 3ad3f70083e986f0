# An evicted host's certificate can still freeze the whole fleet's inventory

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a host is evicted. Its `overlayd` later connects with the old certificate and a state file whose table revision is
above the store's. In the script, the machine served in a staging fleet in between, and then starts once with its earlier configuration.

**Observed:** the join is refused ("not in the inventory"), but the controller commits `detect-restore`. `status` falsely says that the
store was restored, `overlay_inventory_stale` is 1, every edit and `export` exit 3, and all tables are withheld: a healthy host with an
empty disk does not become live. This lasts, after the evicted host has stopped, until an operator runs `apply`. That `apply` is then a
recovery, which skips the VNI quarantine, the MTU check and live-move admission. 3 of 3 runs.
**Control** (the evicted host has no state file): nothing changes.

**Cause:** `decide_join` (src/controller/host_sessions.cc:66) records `lost_revision` before it checks that the host is in the inventory
(line 77). The store keeps no record of an eviction.

**Test:** `tests/regression/operator/evicted-host-freezes-inventory.py`, an expected failure.
