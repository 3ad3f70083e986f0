# Rules for tunnel packets miss a frame's mark

Status: open. Severity 1. Found at 04e7c799 by an independent model tester of the datapath's fixes. Release 0.5.0 has it too.

**Trigger:** A bridge rule marks a guest's frames, and a routing rule or an `output` chain tests that mark.

**Observed:** All 50 marked datagrams pass `ip rule add fwmark 5 blackhole`, and all pass `meta mark 5 drop`. Under kernel VXLAN none does.

**Cause:** `describe_tunnel_packet` (src/bridge/fast_path/path_selection.cc) takes the mark for 0, and `Routes::query_route` asks without one. On the slow path, a packet gets its mark only at the uplink's egress.

**Test:** `tests/regression/fast_path/frame-mark-skips-output-rule.py`.
