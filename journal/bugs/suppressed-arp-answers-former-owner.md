# With FRR, other hosts keep answering ARP with an address's former owner

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** FRR hosts have `neigh_suppress`, and `arp_accept` on their bridges. An IP address fails over between two VMs of an adopted host, with a
gratuitous ARP.

**Observed:** FRR keeps announcing the former MAC address, and the other hosts' bridges answer ARP with it, so no remote VM reaches the address. Under
kernel VXLAN the failover works. `take-over` accepts the host.

**Cause:** The classifier dropped every frame for the bridge's own stack. The bridge's neighbor entries, from which FRR takes its MAC/IP routes, therefore kept the values that they had at the take-over.

**Fix:** If the VXLAN port has `neigh_suppress`, the bridge's stack gets its local guests' ARP frames and multicast neighbor advertisements. The host forwards neither, and its replies are discarded.

Only ARP has a test.

**Test:** `tests/regression/connectors/suppressed-arp-answers-former-owner.py`.
