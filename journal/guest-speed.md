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

[vhost-offloads.md](vhost-offloads.md) has what was built. The plan was, worst gap first: segment at the vhost-user port straight from
guest memory, ending a batch at a packet's end so that no state remains; coalesce toward the guest, which
needs `ctrl_guest_offloads=off`, since QEMU does not tell a backend when a guest turns offloads off; sum
while copying, with wider vectors; then several queue pairs, with the receive queue chosen by flow hash.

## The figures of 0.2.0

They had Geneve checksums off.

Loss-free million frames per second per core from one `bench/compare --seconds 1`: the median of three
runs, then the lowest and the highest. The machine was an otherwise idle 32-vCPU AMD EPYC (family 25)
virtual machine on a busy hypervisor, with Linux 6.18, Open vSwitch 3.1.0 and DPDK 22.11; the commit was
e726ff6. No run lost a frame.

| Case | Peer | overlayd | Peer's rate | Ratio | Goal | Met |
|---|---|---|---|---|---|---|
| `vhost-64` | OVS-DPDK | 9.29 (8.05-9.33) | 2.87 (2.17-2.98) | 3.2 | 2, aiming for 10 M | the ratio |
| `vhost-size-mix` | OVS-DPDK | 5.66 (5.39-7.26) | 1.96 (1.93-2.35) | 2.9 | 2 | yes |
| `vhost-1400` | OVS-DPDK | 3.88 (3.36-6.03) | 1.62 (1.41-2.06) | 2.4 | 2, or 80% of the copy limit | the ratio |
| `vhost-400-peers` | OVS-DPDK | 6.06 (5.98-7.30) | see below | about 6 | 2 | yes |
| `udp-1-peer` | kernel VXLAN | 0.29 (0.29-0.35) | 0.19 (0.18-0.19) | 1.6 | 2 | no |
| `udp-400-peers` | kernel VXLAN | 0.25 (0.24-0.26) | 0.19 (0.15-0.19) | 1.3 | 2 | no |
| `udp-1-peer-tap-ports` | kernel VXLAN | 0.20 (0.19-0.23) | 0.19 (0.18-0.21) | 1.1 | 2 | no |
| `udp-400-peers-tap-ports` | kernel VXLAN | 0.14 (0.13-0.21) | 0.16 (0.15-0.19) | 0.9 | 2 | no |
| `af-xdp-1-peer` | OVS afxdp | 0.62 (0.45-0.69) | 0.53 (0.51-0.55) | 1.2 | 2 | no |
| `af-xdp-400-peers` | OVS afxdp | 0.49 (0.47-0.49) | 0.24 (0.24-0.27) | 2.0 | 2 | at the limit |
| `tcp-stream` | kernel VXLAN | 0.27 (0.27-0.28) | 0.28 (0.25-0.29) | 0.96 | 1 | no |
| `mixed-formats` | overlayd, all VXLAN | 9.83 (9.47-10.2) | 10.1 (9.73-10.4) | 0.98 | 0.95 | yes |
| `4-workers`, total rate | overlayd, 1 worker | 20.7 (16.2-23.3) | 10.4 (9.75-10.9) | 2.0 | 3.5 | no |

The first two UDP rows give overlayd vhost-user ports, which the kernel lacks; the `tap-ports` rows
compare equal port types. They leave out the relay that an adopted VM's frames take: with it, the rate is
0.84 and 0.71 of the kernel's, and TCP 0.56. The `vhost` rows need vhost-user ports and the vhost-user
uplink. In `vhost-400-peers`, Open vSwitch needs a flow limit above its default, and then reaches 1.2 M.

| Workload | Copy limit | overlayd, alternating with it | Share |
|---|---|---|---|
| 64 B | 23.2 (22.7-35.7) | 11.6 | 50% |
| Size mix | 11.5 (10.1-23.4) | 8.40 | 73% |
| 1,400 B | 12.2 (3.69-16.0) | 4.39 | 36% |
| 35 VMs, 400 peers | 22.1 (15.6-38.6) | 6.47 | 29% |

Limits of these figures:

- **The machine's state moves them more than most code changes do.** A cache line took 40 to 240 ns
  between the switch's CPU and the generator's, depending on where the hypervisor had put them. In a calmer
  hour, version 0.1.0 gave 14.6 in `vhost-64` and 3.2 times in `4-workers`. The generator takes the nearest
  CPUs, except in `4-workers`, but they move during a run. Treat a ratio between 0.8 and 1.25 as
  unresolved. On real hardware, pin workers and their guests under one last-level cache.
- **The kernel's cost per packet dominates the UDP and AF_XDP rows** on both sides. Their uplink is
  a TAP device, not a NIC, and one generator thread serves it with a system call per packet. That
  thread may limit the total rate; only the vhost-user rows with one worker have a measured
  generator ceiling, the copy limit.
  With overlayd's own share at zero, the UDP rows would reach about 1.6
  ([roofline](kernel-uplinks.md#roofline)).
- **Large frames** also pay for the header log and the receipts that give late too-big signals.
- **The TCP stream** is segmented, checksummed and coalesced by overlayd, while kernel VXLAN on veth
  passes 64 KB packets whole.

### Against earlier versions

Alternating with 0.1.0, commit e726ff6 was 1.02 times as fast in `vhost-64` and 1.11 times in `vhost-1400`.

Commit 280eb44, shortly before 0.1.0, alternated with commit b68ba63 under `--fixed-cpus`:

| Case | 280eb44 | b68ba63 | Ratio |
|---|---|---|---|
| `vhost-64` | 9.41 (7.07-11.0) | 9.64 (9.20-9.65) | 0.98 |
| `vhost-1400` | 2.56 (2.13-2.61) | 2.35 (2.15-2.37) | 1.09 |
| `vhost-400-peers` | 7.29 (6.70-9.24) | 5.63 (5.00-5.72) | 1.29 |

Only the last difference exceeds the spread between runs.

