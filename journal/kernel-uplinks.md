# Speed of the UDP and AF_XDP uplinks

The goals are 2x kernel VXLAN on the UDP uplink, 2x Open vSwitch on AF_XDP, and a TCP stream level with
kernel VXLAN. All figures are from 6 CPUs of a shared 32-vCPU EPYC VM (load average 6 to 29).

## Roofline

One `perf record -g` of each case at commit 13f6e6e, as shares of the CPU time that `bench/compare`
charges to overlayd. "Ours" is all user time, idle polling included, plus epoll and other system calls.
"Headroom" is the gain if that share were zero, so it is an upper bound.

| Case | Kernel receive path | `recvmmsg` | Kernel send path | Ours | Headroom |
|---|---|---|---|---|---|
| `udp-1-peer` | 36% | 19% | 36% | 9% | 1.10x |
| `udp-400-peers` | 35% | 13% | 41% | 11% | 1.13x |
| `af-xdp-1-peer` | 31% | | 45% | 25% | 1.33x |
| `af-xdp-400-peers` | 30% | | 35% | 35% | 1.54x |

- With one peer, half of the UDP send path is per message, and a message has 4.1 segments: 64 frames
  over 16 lanes. Unlimited batches would raise the headroom to 1.38x, but a batch occupies the worker for
  its whole duration and so delays the other ports. With 400 peers a message has 1.5 segments.
- On a TAP device AF_XDP runs in copy mode and allocates an skb for each sent packet. Open vSwitch pays
  the same.
- `tcp-stream` spends 19% in iperf3, 26% in TAP reads and writes, 32% in UDP system calls and 23% in
  ours, so its headroom is 1.30x. Ours includes segmenting and both checksums, which cannot be zero.
  Kernel VXLAN has no counterpart to the UDP system calls.

## Method

Whole runs of one binary differ by up to 2x, so a scratch build switched each change on and off every
40 ms within one process, ignoring the first 10 ms of each slice. A figure is the median gain in total
rate over 36 to 99 sets of slices, and each run is listed.

## Kept

| Change | `udp-1-peer` | `udp-400-peers` | `af-xdp-1-peer` | `af-xdp-400-peers` |
|---|---|---|---|---|
| Read 64 datagrams per `recvmmsg`, not 32 | -1, +1, -1% | +14, +16, +12% | | |
| Take busy descriptors out of the epoll set | +4, 0, +2% | +2, +3, +3% | +7, +11, +4% | +10, +12, +9% |

The worker reads the uplink again between ports only after a full batch of 64, so with 32 the UDP uplink
got one read per round of 35 ports. The mean port batch rose from 5 frames to 10-15. The cost is that a
handover can find up to 4 MiB instead of 2 MiB of coalesced datagrams buffered for each socket.

The second change came from `_raw_spin_unlock_irqrestore` under `sock_def_readable` and `sock_wfree`: a
watched socket runs epoll's callback for each packet received and for each one sent, even if it is watched
only for errors. TAP ports got the same change, but its gain there was not isolated: one run of
`udp-400-peers-tap-ports` gave +3% for ports and uplink together.

Alternating whole processes confirms less than the slices do. Median ratios per core:

| Case | Against the build before both changes | Against release 0.1.0 |
|---|---|---|
| `udp-400-peers` | 1.04 (8 pairs, of which 7 were faster) | 0.98 (5 pairs), 1.00 (8 pairs) |
| `af-xdp-1-peer` | 1.08 (4 pairs) | |
| `af-xdp-400-peers` | | 1.07 (5 pairs) |

The slices measure total rate, while the rate per core also charges the receive path, which neither change
shortens much on UDP. That explains part of the difference, and the rest is within the spread.

## Tried and dropped

| Idea | Result |
|---|---|
| Copy the small frames of a UDP message into one `iovec` | 0% with one peer; +3, 0, -4% with 400 |
| Read up to 4 uplink batches before the ports | -3% on UDP and 0% on AF_XDP, 400 peers, one run each |
| Stagger AF_XDP transmit frames across cache sets | -3% with one peer and 0% with 400, one run each |
| TCP: end an uplink batch at the end of a coalesced datagram | +9, 0, 0%; 44.5 instead of 41.7 segments per write |
| TCP: end a port batch at the end of a large packet | +2, +1, +4%; with the previous row +4, -1, -2% |
| TCP: read 4 coalesced datagrams at a time, to stay in the cache | -2, -4, -2% |
| TCP: never poll when idle | -1, -2, +3%, with 2 to 6% less worker CPU time per packet. `busy_poll_us = 0` does this |

## Result

Million frames per second per core at commit 13f6e6e: the median and range of five alternating 1 s runs.

| Case | overlayd | Peer | Ratio | Ratio times headroom |
|---|---|---|---|---|
| `udp-1-peer` | 0.23 (0.20-0.26) | 0.16 (0.15-0.17) | 1.46 | 1.6 |
| `udp-400-peers` | 0.24 (0.23-0.28) | 0.17 (0.14-0.19) | 1.41 | 1.6 |
| `af-xdp-1-peer` | 0.89 (0.50-0.94) | 0.66 (0.56-0.91) | 1.35 | 1.8 |
| `af-xdp-400-peers` | 0.78 (0.50-0.92) | 0.36 (0.26-0.42) | 2.15 | 3.3 |
| `tcp-stream` | 0.44 (0.43-0.48) | 0.54 (0.53-0.55) | 0.81 | 1.05 |

Most of the rise over the earlier ratios (1.2, 1.1, 0.9, 1.5 and 0.65) is not due to these changes. Kernel
VXLAN ran slower than before, the TCP stream had no change that gained, and the unchanged release gave 1.57
in one run of `udp-1-peer`. Only `af-xdp-400-peers` meets its goal, by less than its spread.

## AF_XDP on a bond

An AF_XDP socket receives only from its own device, so each member has its own program and sockets.

| Sending | Verdict |
|---|---|
| Through the bond, with a packet or AF_XDP socket | The kernel would handle failover, but by its source it picks the member's queue by CPU, so a moved worker overtakes itself. Not built |
| **On a member's AF_XDP socket** | Chosen. The periodic device check follows the bond's state, so a failover takes up to 1 s |

A backup member keeps its program, because attaching one resets the link on many NICs. Its set of redirected ports is empty
instead, so the kernel discards what a switch floods to it.

The tests run on Debian's kernel in QEMU, over veth members. They found two faults:

- Linux 6.1 publishes the transmit ring's consumer index late. The send loop took that for a busy device and stopped, and only
  the link's owner would have tried again. It now also counts completions, and the sender retries.
- A failover cleared the neighbor cache, and 526 of 700 packets overflowed the queue for ARP.

802.3ad, and a handover on a bond, passed on Linux 6.12 in the same way. CI has 6.1, which cannot hand AF_XDP over.
