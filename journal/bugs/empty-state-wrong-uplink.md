# After a reboot with an empty state directory, a host adopted with `--uplink` receives nothing

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** No frame arrived, the host had no error, and further reboots kept it so.

**Cause:** Without the record's names, overlayd took the device with the host's address as the uplink, although that one receives nothing.

**Fix:** In that case its uplinks are the Ethernet devices with a route to another host. It does not save them, so later routes count too. Without any, it has an error.
`overlayd-geneve` without `vxlan_receive_port` needed a record in order to adopt, and now also adopts by its tables.

**Cost:** Such a host lists its IPv4 routes once a second, until `take-over --uplink` names the devices again.

**Test:** `tests/regression/adoption/empty-state-wrong-uplink.py`, and `empty-state-geneve-build.py` beside it.
