# Xdp filter on vxlan device bypassed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** The VXLAN device has an XDP filter. 100 of 100 datagrams pass it.

**Likely cause:** Neither `src/bridge/fast_path/filter_monitor.cc:66` nor `src/adopt/preconditions.cc:156` looks for XDP. Read.

**Test:** `tests/regression/public_reports/xdp-filter-on-vxlan-device-bypassed.py`.
