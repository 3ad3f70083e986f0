# Speed for real guests

The earlier rows needed a DPDK-style guest and left out the relay of an adopted port. The rows below use
default settings and the real layout.

## Before

Commit 3593251 on a 32-vCPU EPYC VM at load average 35 to 60, without hugepages: million frames per second
per core, the median of three alternating runs. One cache line took 60 to 270 ns between two CPUs.

| Case | overlayd | Peer | Ratio |
|---|---|---|---|
| `vhost-64` | 5.5 | VPP, 3.1 | 1.8 |
| `vhost-size-mix`, `vhost-1400` | | VPP | 1.15, 1.04 |
| `adopted-64` | 0.067 | kernel, 0.084 | 0.80 |
| `adopted-400-peers` | 0.063 | kernel, 0.111 | 0.57 |
| `adopted-tcp` | 0.21 | kernel, 0.55 | 0.39 |
| `adopted-tcp-8-streams` | 0.13, 1.9 Gbit/s | kernel, 0.59, 26 Gbit/s | 0.22 |
| `adopted-ping` | 0.89 ms | kernel, 0.56 ms | 0.63 |
| `vhost-tcp` | 0.27 | kernel, 1.17 | 0.23 |
| `vhost-tcp-af-xdp` | 0.19 | kernel, 1.26 | 0.15 |

## Roofline

| Rows | What bounds them | Bound |
|---|---|---|
| `vhost-64`, size mix, 1,400 B | Cache line transfers. `bench-copy-limit` gave 8.4, 6.4 and 4.7, of which overlayd had 66%, 39% and 34% | 1.5, 2.6 and 2.9 times our rate. A checksum adds a pass over half of the bytes, which the limit omits |
| `adopted-64`, `adopted-400-peers` | Both sides make one system call at the guest's TAP device and one at the uplink, and run the bridge. overlayd adds a TAP call and a UDP call, and saves only the VXLAN device | Below 1 for any path through userspace. Only an in-kernel path can reach the goal |
| `adopted-tcp` | The kernel copies each byte twice and wakes two threads. overlayd adds four kernel copies, one of its own, two checksums and two wakeups | About 0.6 with the guests' time, and less in total for 8 streams on one worker |
| `adopted-ping` | Four wakeups of a relay on both sides, and four of a worker on ours | About 0.5 to 0.7, unless the worker polls |
| `vhost-tcp` | The kernel: two copies, two wakeups, no checksum on veth. With offloads overlayd has two kernel copies, two of its own with a checksum each, two wakeups and an interrupt | 0.6 to 0.8. Wakeups were 34% of the kernel's profile and copies 11% |
| `vhost-tcp-af-xdp` | In copy mode the kernel allocates and copies every segment, as in `af-xdp-1-peer` | About 0.5 |
| `light-load` | Two wakeups for each frame. They cost 10 to 20 µs here, and the frame 0.1 µs | Half needs fewer wakeups, which is delay: `coalesce_us` |

In `tcp-stream`, overlayd's profile was 69% kernel, 10% segmenting and coalescing, and about 13% pipeline.
Carrying a large packet through the pipeline as one unit can therefore gain at most 1.15 times on the UDP
uplink, and it would touch the hold queues, the header log and the too-big signals. Offloads at the port
come first.
