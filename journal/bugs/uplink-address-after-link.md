# An adopted host receives no VXLAN after its uplink is re-created and gets its address late

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** the device with the host's address is deleted and created again (`ifdown; ifup` of a VLAN or bond, a driver reload), and
the address arrives after the last link event, as with DHCP. The script waits 3 s.

**Cause:** `LinkMonitor` joins only `RTNLGRP_LINK` (src/bridge/netlink.cc:212), but the uplink is found by its address
(src/bridge/adoption_record.cc:23). `refresh_links` (src/daemon/adopted_ports.cc:80-94) clears `needs_links_` although it has found no
uplink, so the new device never gets the classifier. The kernel decapsulates the packets, and `send_to_guest` drops them.

**Test:** `tests/regression/adoption/uplink-address-after-link.py`, an expected failure.
