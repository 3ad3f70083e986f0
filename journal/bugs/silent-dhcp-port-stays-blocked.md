# Silent dhcp port stays blocked

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: in a network with rules, a new Neutron DHCP port (real dnsmasq) joins an adopted bridge after its namespace has fallen silent. It is reported, but stays blocked until it sends, and a DHCP server only answers. No VM gets a lease.

**Cause:** The agent knew the address from the veth peer, but `overlayd` needed a frame in a network with rules.

**Fix:** Once the port has its entry, the agent marks it with that address. The guest could send such a frame, so the mark gives it nothing more.

**Test:** `tests/regression/cloud/silent-dhcp-port-stays-blocked.py`.
