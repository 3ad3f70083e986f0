# `take-over` finds no uplink with `nexthop_compat_mode=0`

**Status:** open. **Severity:** 3.

Found by an independent model tester of the clients and connectors.

**Trigger:** An FRR host has its address on `lo`, and `net.ipv4.nexthop_compat_mode=0`.

**Observed:** `take-over` exits 3 and asks for `--uplink`, although docs/platforms/evpn.md says that it finds the uplinks from the routes. With that
option, the host is adopted and forwards.

**Cause:** FRR's routes refer to next hop objects. With that setting a route names no device, and the search for uplinks does not resolve the objects.
This is inferred from the control.

**Test:** `tests/regression/connectors/nexthop-objects-hide-uplinks.py`, an expected failure.
