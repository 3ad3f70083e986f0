# A recovery resets the fleet's VXLAN port

Status: fixed. Severity 1. Found by the seeded test of random histories, with seed 101.

**Trigger and effect:** The first take-over sets the fleet's port to 8472 after the snapshot. The `apply` of `export --stale` exits 0 and sets it back to 4789, so every adopted host blocks its VXLAN devices.

**Cause:** The recovery took the port from the file alone.

**Fix:** It takes the port from the newest tables of a rejoined host, if those are newer than the file.

**Test:** `test_recovery_keeps_the_vxlan_port_of_the_hosts` in `tests/discovery_faults/test_owners.py`.
