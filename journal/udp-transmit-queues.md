# One transmit queue for each lane

## Problem

With XPS the kernel picks the transmit queue of an unconnected socket by the sending CPU. A worker that
the scheduler moves overtakes its own frames, and a marker can overtake the frames that it drains.

| Option | Outcome |
|---|---|
| Pin every worker | A worker could not leave a busy CPU, and a handover would still change it. |
| Clear the NIC's XPS maps | Needs root, slows the host's other traffic, and drivers restore them. |
| Change CPU only when the socket has nothing in flight, as TCP does | The thread can move inside `sendmmsg`, and the ARP queue is flushed on any CPU. |
| `skbedit queue_mapping` | Needs a clsact qdisc on the NIC and another module. |
| One connected socket for each peer and lane | 32,000 sockets per worker at 1,000 hosts, and no `sendmmsg` across peers. |
| Connect the lane's socket to the host itself, and keep naming destinations | Chosen. |

`netdev_pick_tx` records the queue in any socket that has a cached route, whatever that route is, and a
send with an address leaves the cache alone. The socket passes to the next process in a handover.

A connected socket gets no ICMP errors about other destinations, so a second socket shares the port.
That removed two workarounds: the repeated send after an ICMP error, and taking the lane sockets out of
the epoll set under load.

The connection alone was not enough on Linux 7.3, which picks the queue again once a second
(`net.core.txq_reselection_ms`).

| `TransmitQueueTest`: two veth queues at 8 and 80 Mbit/s | Packets out of position, of 2,428 |
|---|---|
| Unconnected, as in 0.2.0 | 2,274 |
| Connected | 370 |
| Connected, without reselection | 0 |
| AF_XDP, unchanged: a worker has its own queue | 0 |

After a crash the new sockets may get another queue. Order then needs the NIC's queue to be shorter than
the restart.

## A lane port that is taken

Any program can bind a lane's port while `overlayd` is down, also by chance if the ephemeral range was
widened. Reserving the ports covers only chance, and peers derive the lane from the port, so another one
cannot stand in. Such a lane sends through a raw socket, connected in the same way, without GSO and
without ICMP errors, on which the protocol does not depend.

The first raw socket let the kernel write the IP header, and reordered in 7 of about 400 runs. That path
locks the socket, and `ip4_datagram_release_cb` then replaces a stale cached route, which clears the queue.
A late carrier event had changed the routing table. With `IP_HDRINCL` a send takes no lock, as on a UDP
socket, and the test now changes a route on purpose.
