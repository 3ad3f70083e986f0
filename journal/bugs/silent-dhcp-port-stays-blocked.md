# Silent dhcp port stays blocked

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: in a network with rules, a new Neutron DHCP port (real dnsmasq) joins an adopted bridge after its namespace has fallen silent. It is reported, but stays blocked until it sends, and a DHCP server only answers. No VM gets a lease.

**Likely cause:** Confirmed: the agent knows the peer's address but writes no mark, and src/bridge/port_identity.cc:43 needs a frame under rules.

**Test:** `tests/regression/cloud/silent-dhcp-port-stays-blocked.py`.
