# With FRR, other hosts keep answering ARP with an address's former owner

**Status:** open. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** FRR hosts have `neigh_suppress`, and `arp_accept` on their bridges. An IP address fails over between two VMs of an adopted host, with a
gratuitous ARP.

**Observed:** FRR keeps announcing the former MAC address, and the other hosts' bridges answer ARP with it, so no remote VM reaches the address. Under
kernel VXLAN the failover works. `take-over` accepts the host.

**Cause:** The classifier drops every frame for the bridge's own stack (`kRoleBridge` in src/bridge/steering.bpf.cc). The bridge's neighbor entries,
from which FRR takes its MAC/IP routes, therefore keep the values that they had at the take-over.

**Test:** `tests/regression/connectors/suppressed-arp-answers-former-owner.py`, an expected failure.
