# Priority tag drops group floods

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** The switch delivers multicast VXLAN with a priority tag (VLAN ID 0). 0 of 20 broadcasts of a kernel VXLAN host arrive, ARP fails, and the host has no error.

**Likely cause:** `src/bridge/classifier/tunnel_features.h:68` skips packets with `vlan_present`. `drop_kernel_decapsulated` confirms where they are dropped.

**Test:** `tests/regression/public_reports/priority-tag-drops-group-floods.py`.
