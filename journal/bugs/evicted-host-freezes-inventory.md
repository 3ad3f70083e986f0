# An evicted host's certificate can still freeze the whole fleet's inventory

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a host is evicted. Its `overlayd` later connects with the old certificate and a state file whose table revision is
above the store's. In the script, the machine served in a staging fleet in between, and then starts once with its earlier configuration.

**Observed:** the join is refused ("not in the inventory"), but the controller commits `detect-restore`. `status` falsely says that the
store was restored, `overlay_inventory_stale` is 1, every edit and `export` exit 3, and all tables are withheld: a healthy host with an
empty disk does not become live. This lasts, after the evicted host has stopped, until an operator runs `apply`. That `apply` is then a
recovery, which skips the VNI quarantine, the MTU check and live-move admission. 3 of 3 runs.
**Control** (the evicted host has no state file): nothing changes.

**Cause:** the Hello's revision was compared before the host was looked up, and the store forgot evictions.

**Fix:** the inventory keeps the names of removed hosts until they are added again, and their Hello reveals
nothing. Neither does one with a refused build, or one with another address and an unknown history.

**Wrong guesses and remaining gaps:** names that a 0.3.0 controller removed before its last checkpoint are
unknown.

**Cost:** each removed name stays in the checkpoint.

**Test:** `tests/regression/operator/evicted-host-freezes-inventory.py`, and `tests/control/test_restore.py`.
