# Priority tag drops group floods

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** The switch delivers multicast VXLAN with a priority tag (VLAN ID 0). 0 of 20 broadcasts of a kernel VXLAN host arrive, ARP fails, and the host has no error.

**Cause:** The classifier did not readdress a group packet that had any VLAN tag, so the VXLAN device decapsulated it, and the frame was dropped as unchecked.

**Fix:** It skips only packets with a VLAN ID other than 0.

**Test:** `tests/regression/public_reports/priority-tag-drops-group-floods.py`.
