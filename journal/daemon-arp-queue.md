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

## Packets that die after a partition

The shorter interval left a second fault. A resolution sends requests at 0, 300 and 600 ms, and at 900 ms
discards its whole queue. If the partition heals after the last request, the packets of the remaining time
die on a working path.

| Option | Outcome |
|---|---|
| More requests at a shorter interval | Only shrinks the window, and floods the segment. |
| Hold packets in the daemon until netlink reports the neighbor | A second neighbor table, route lookups and more handover state. |
| `MSG_CONFIRM` on evidence from the peer | Does not survive a loss of carrier. |
| Keep the known MAC address while probing | Chosen, as on the Ethernet uplinks. |

`mcast_resolicit` extends the probing state, in which packets still flow, to 60 s, and its broadcasts
find a changed address. `arp_evict_nocarrier = 0` covers a loss of carrier. A managed peer's lease ends
after 3 s, and frames then wait in the hold queue. Toward an unmanaged peer, a partition of over 60 s still
has the window. The price is that the kernel takes 60 s longer to declare a neighbor dead, which delays
`fib_multipath_use_neigh`.

libnl cannot set these, so all settings now go through `/proc/sys/net`, which the unit makes writable.

## A neighbor whose entry is gone

After a partition of over 60 s, or a flush, the first frame waits for the next ARP request, which a small subnet now sends every 100 ms
([K23](bugs/k23-arp-delay-after-partition.md)). None of these options for a large one is built or measured.

| Option | Assessment |
|---|---|
| An interval of 25 ms | One dead host among 1,000 on a segment could draw 40,000 broadcasts a second. |
| Reinstall the last MAC address as a stale entry | Defeats an operator's flush after an address change, and `fib_multipath_use_neigh` would keep using a dead gateway. |
| After netlink reports a failed neighbor, send a unicast request to its last MAC address every 20 ms | A switch forgets a dead host's MAC address and floods these requests, so they cost as much as the first option. |
