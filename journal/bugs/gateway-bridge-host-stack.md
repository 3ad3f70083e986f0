# A tenant opens a TCP connection to another host's own stack through a gateway's TAP port

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** two documented settings together: a VM with `is_gateway = true` on a `tap` port, and "a bridge above the TAP device"
(docs/datapath.md). The bridge has no configured address, only the IPv6 link-local one that Linux gives it. No fault is needed.

**Observed** in 3 of 3 runs: an ordinary VM on h2 connects to a service of h1 that listens on `[::]`, at the bridge's link-local
address, and the service reads its data. The VM needs only a static neighbor entry. It learns the address from h1's own multicast
frames, which overlayd forwards as the gateway's. Any wildcard listener is exposed in this way, such as sshd.

**Cause:** the isolation is only `meta pkttype set other` at the TAP device's ingress (src/io/tap/stack_isolation.cc:55). The bridge
runs after that hook, and `br_handle_frame` sets `PACKET_HOST` again for a frame to the bridge's own MAC address. overlayd delivers
every unlisted destination address to a gateway, the bridge's included, and accepts the host's replies from that port for the same reason.

**Fix:** A TAP device on a bridge gets two nftables chains of the bridge family, which drop what would pass between it and the bridge's own interface, in both directions.

**Not chosen, or wrong at first:** Adding the chains for every TAP device, which would close that second. Linux allows 1,024 chains on a
hook, and two processes with 600 ports each would exceed that in a handover.

**Cost:** Such a host needs nftables' bridge family. Each port's check makes one more netlink query a second. A device that has just joined
a bridge is covered within that second.

**Tests:** `tests/regression/devices/gateway-bridge-host-stack.py`.
