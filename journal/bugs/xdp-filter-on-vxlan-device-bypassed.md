# Direct decapsulation skipped the XDP program of a VXLAN device

Found at fb0903a8 by an independent model tester of failures that other projects have reported. 100 of 100 datagrams passed the program.

**Cause:** Nothing looked for XDP.

**Fix:** Such a device selects the bridged path, on which its program runs. The periodic check of the devices finds a later one, which Linux does not announce.

**Test:** `tests/regression/public_reports/xdp-filter-on-vxlan-device-bypassed.py`, and `drop-at-every-hook.py` beside it.
