# `take-over` accepts bridges with `mcast_querier`, and multicast and IPv6 between hosts stop minutes later

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** the bridges have `mcast_querier 1` and the default snooping. Both hosts are adopted, without a refusal. The script
shortens the bridges' timers from about 260 s to 5 s.

**Cause:** `send_to_tunnel` drops the bridge's own frames (src/bridge/steering.bpf.cc:393), and a receiver drops those of an unmanaged host's
bridge as an unknown source. No query arrives on the VXLAN port, so it ceases to be a router port. Each bridge still has its own querier, so it
keeps snooping, and sends neither reports nor groups to the tunnel. `check_bridge` (src/adopt/preconditions.cc:38) does not test the setting.

**Test:** `tests/regression/adoption/bridge-querier-cut-off.py`, an expected failure.
