# `take-over` accepts a port's `group_fwd_mask`, and then drops the frames that it forwarded

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** `ip link set PORT type bridge_slave group_fwd_mask 0x4000` on the guest and VXLAN ports, for LLDP.

**Cause:** src/bridge/steering.bpf.cc:309 and 331 drop every link-local group, without a counter. src/adopt/preconditions.cc:40 tests only
`IFLA_BR_GROUP_FWD_MASK`.

**Test:** `tests/regression/adoption/port-group-fwd-mask.py`, an expected failure.
