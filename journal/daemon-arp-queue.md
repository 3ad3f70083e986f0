# The kernel's ARP queue

## Problem

Linux holds a datagram for an unresolved next hop for three requests of 1 s each. A lease request sent 2 s
after a frame leaves the queue together with it, so its reply proves a path empty that is not. In
`PacketDoesNotWaitForArpBeyondItsLifetime`, a packet arrived after more than 2 s. The manual only
asked the operator to change a sysctl.

| Option | Outcome |
|---|---|
| Delete old incomplete entries from the daemon | The queue outlives a paused or crashed process. |
| A packet lifetime of 5 s | Slows every close and gate, and a mixed fleet would disagree on it. |
| `SO_TXTIME` deadlines | Need the ETF queueing discipline on the interface. |
| Lower the interface's ARP interval to 300 ms | Chosen. The kernel enforces it, and the limit equals that of the Ethernet uplinks. |

It is set over netlink, because the service has `CAP_NET_ADMIN` and a read-only `/proc/sys`. The price is
that other traffic on that interface also gives up on a neighbor after 0.9 s. A router's own ARP queue is part of
the underlay, and stays under the 2 s assumption.
