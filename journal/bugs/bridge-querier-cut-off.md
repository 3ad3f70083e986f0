# `take-over` accepts bridges with `mcast_querier`, and multicast and IPv6 between hosts stop minutes later

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** With `mcast_querier 1`, multicast and IPv6 neighbor discovery between hosts stopped once the snooping state had
expired.

**Cause:** A bridge's own queries do not pass overlayd, so the VXLAN ports ceased to be router ports.

**Fix:** overlayd makes the VXLAN port of a bridge with a querier a permanent router port, and `sync` does so on an unmanaged
host.

**Cost:** Such a bridge sends all multicast to its tunnel, also after a hand-back.

**Test:** `tests/regression/adoption/bridge-querier-cut-off.py`.
