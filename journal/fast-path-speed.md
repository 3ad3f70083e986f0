# Where the fast path's time goes

**Problem.** On an idle machine, small frames reach 1.24 times kernel VXLAN's rate per core with one peer, 0.86 with 400 peers and 0.84 behind a firewall.
The goals are 1.5, 1.5 and 1.0. No small change that closes these gaps was found. [The second attempt](#the-second-attempt) has the changes that were made later.

The profiles are from `bench/compare --no-hugepages --repeats 1 --case NAME --profile DIRECTORY`, on Linux 7.3 in a 32-vCPU AMD EPYC virtual machine at load average 60 to 135.
Each column is one run. The load inflates all times, and the three ratios were 1.21, 0.97 and 0.74 in these runs. Compare the shares, not the totals.

## Time for each frame

The figures are ns for one encapsulation or decapsulation. Samples were grouped by symbol over the last 2 s of traffic. "The rest" is the benchmark's total less
all other rows: the TAP devices, system calls, socket buffers, and any preemption inside a system call.

| | `adopted-64` | Kernel | `adopted-400-peers` | Kernel | `adopted-64-firewall` | Kernel |
|---|---|---|---|---|---|---|
| Classifier's own instructions | 430 | | 610 | | 680 | |
| Its helpers | 280 | | 240 | | 310 | |
| Its hash lookups | 110 | | 350 | | 200 | |
| `overlayd` | 240 | | **1,600** | | 460 | |
| nftables | 0 | 0 | 300 | 0 | **2,600** | 570 |
| Netfilter's hooks, `br_netfilter`, connection tracking | 30 | 270 | 100 | 240 | 2,540 | 2,880 |
| Bridge, VXLAN, IP and UDP | 10 | 1,490 | 320 | 2,270 | 1,340 | 2,040 |
| The rest | 3,660 | 4,000 | 3,910 | 4,690 | 7,160 | 5,840 |
| Total | 4,760 | 5,760 | 7,430 | 7,200 | 15,290 | 11,330 |
| Roofline: the kernel's total over our rest | 1.57 | | 1.84 | | | |

**This benchmark's roofline is lower than the prototype's 2.1 and 2.4**, which were measured with a bare redirect, another generator and another processor. It is computed here, not measured.
With one peer, 1.5 needs over four fifths of our own 1,100 ns removed. The classifier's profile is flat, so tuning will not reach that.

## 400 peers

The worker takes a fifth of all time. A quarter to a third of that is the records of sent packets, 850 to 900 ns each on the loaded machine:

| ns for each record, two runs | |
|---|---|
| `DeliveryReport::find_counted_position`, which walks the `SentPacket` list | 204, 216 |
| `DeliveryTracker::add_packet` | 194, 214 |
| `Peer::on_offloaded_packet` and `on_lane_sent` | 175, 159 |
| `OffloadedLanes::add_packet` | 88, 102 |
| `DeliveryTracker::get_log` | 58, 73 |
| The ring, the copy and the allocator | 133, 135 |

These are cache misses. Three instructions take 91% of `DeliveryTracker::add_packet`: the first reads of the `PathLog`, of the list's tail and of the new block.

The worker's other time is flat. It goes to wake-ups, timers, lane tables and 2,300 control packets a second. Its largest item is reading all 16 lane counts
of a peer at each check, with a hash lookup for each lane: 4% of the worker.

**The 98.4% on the fast path is the start of the run, not a steady punt rate.** 35 VMs and 400 peers need 14,000 routes, and each route's first frame is punted.
Five runs of 4 and 8 s punted 16,500 to 19,500 sent frames each, whatever their length and rate. Four of them punted no received frame. The fifth, in which 452 lanes
were rerouted, punted 5%. Routes were still being added 1.8 s after the first frame, so the default run of 2 s includes some of that work.

**The bypass lapses while other processes hold the RTNL lock.** It lasts only until 0.25 s after the control thread's next poll is due. That thread waited for the lock in 48% of 600 samples:
in `dev_ethtool` (23%), `rtnl_dump_ifinfo` (16%), `tcx_prog_query` (7%) and others. So 0 to 34% of the sent frames took the bridged path, and that explains the nftables and bridge rows above.
The runs with the fewest bridged frames had 0.14 and 0.17 M frames/s per core, and the others 0.10 to 0.11, but those two runs also had the prefetch described below.
A lapse is safe, and should not occur on an idle machine.
A result is comparable only if its `--report` has no `total_sent_bridged`.

## A firewall on the bridge

nftables takes 2,000 ns more than with the kernel's VXLAN, which is 13% of our total and nearly the whole gap. The firewall's rules are the same, so that is our
[isolation tables](bridge-isolation.md). A bridged frame crosses eight of their base chains: `forward`, `clear-flag`, `before-reassembly` and `after-reassembly`, and the mirror of each.
A received tunnel packet crosses the last two and their mirrors too. The prototype had no such tables.

## Failed and rejected changes

| Change | Result |
|---|---|
| Before each batch of 32 records, prefetch their lanes' state, path log and list tail | **Slower**: 1,073 and 1,038 ns for each record against 852 and 899, in alternating runs. The prefetching function took 270 to 300 ns and saved 80 to 130. Its own loads depend on each other, and `DeliveryTracker::add_packet` hardly gained |
| Accept frames between attached ports in the first rule of `forward`, without the flag | Not built. The mirror would then judge them by its own sets, which lag, and drop a new port's frames |
| Look up the port's mode and the path's `PathDeliveries` once instead of twice for a received packet | Not built. The samples suggest under 1%, which these runs cannot resolve |

## Next changes

The gains are estimates from the shares above, applied to the idle machine's ratios.

| Change | Estimated gain |
|---|---|
| Keep the records in the shared ring, and read them only after a count has shown a loss. The ring must then hold a heartbeat interval of traffic, and large frames still need their crash entries | 400 peers: 0.86 to 0.92. One peer: 1.24 to 1.29 |
| Or else store `SentPacket` in an array for each path, with running frame counts, so that a report needs no walk and an append no old block | Half of that |
| Check peers in batches at one timer, and read a peer's lane counts in one call. Skip the lane tables for a peer whose counts match and whose paths are healthy | 400 peers: up to 1.1 together with the first, which is the ratio without any worker |
| Replace the hash maps of devices, next hops and deliveries with arrays. The route and the source already have the peer's index | 400 peers: 4%. One peer: 2% |
| Read and write headers directly instead of through helpers, in a program of its own for each role, so that other roles' packets are not uncloned | 3 to 5% |
| Give the mirror's chains no hooks while the originals exist, or let the classifier do the work of `forward` and the fragment masks. The first needs an answer for the time between a flush and the keeper's reaction | Firewall: 0.84 to 0.89, or to 0.97 without any chain |
| Move the periodic ethtool request and link dump off the control thread. The query of tcx programs needs the RTNL lock too, and must stay | None on an idle host. Fewer lapses of the bypass on one that creates many devices |

The second change is made: see [the userspace pipeline](userspace-pipeline.md).

All of these together give about 1.2 for 400 peers and 1.4 for one. `adopted-tcp-firewall` and `adopted-tcp-wire` were not profiled.

## The second attempt

These profiles are from a 32-vCPU Intel Xeon virtual machine with Linux 7.3, at load average 50 to 120. It has no hardware counters, and rates there vary by 20% between runs.
So each change's gain is its share of all samples in the last 2 s of traffic, in alternating runs.

| Share of samples at 292ff587 | `adopted-64` | `adopted-400-peers` | `adopted-64-firewall` | `adopted-tcp` | `adopted-tcp-wire` |
|---|---|---|---|---|---|
| The classifier's instructions | 6.0% | 6.4% | 2.0% | 1.4% | 4.5% |
| Its helpers and lookups | 5.4% | 6.6% | 2.5% | 1.6% | 5.4% |
| nftables, beyond the kernel's share | 0 | 0.2% | 10.0% | 0.8% | 7.6% |
| The worker | 2.1% | 12.3% | 1.3% | 1.8% | 5.9% |
| Ratio in that run | 1.37 | 1.06 | 0.66 | 0.96 | 0.61 |
| **Roofline**: that ratio without all four rows | 1.58 | 1.42 | 0.78 | 1.02 | 0.80 |
| Goal | 1.5 | 1.5 | 1.0 | 1.0 | 0.9 |

The rooflines are computed from single runs, and have the noise of their ratios. Three of the five are below their goals. The rest of the time is the generator's system calls and TAP devices,
the guests' TCP, and the firewall, which both sides pay. For wire-sized Geneve it is also one pass through IP and UDP for each packet, which GRO saves the kernel's VXLAN.

| Change | Case | Share before | After |
|---|---|---|---|
| A first rule in `forward` that compares the two ports' device groups, and no flag chains in the mirror | `adopted-64-firewall`, nftables | 15.1%, 15.5% | 13.1%, 12.7% |
| Prefetch the lanes of 32 records, one link of the chain in each pass | `adopted-400-peers`, the records | 3.5%, 3.8% | 2.5%, 2.9% |
| Also prefetch `OffloadedLanes` and the ring | The same, against neither | 3.3%, 3.3% | 2.2%, 2.1% |
| Look up `PathDeliveries` and the port's mode once, and leave the port's egress hook early | `adopted-400-peers`, classifier and helpers | 12.4%, 12.0% | 12.4%, 12.3%: no measurable gain |

The first attempt to prefetch had failed because each record's loads depended on each other. Separate passes let the misses of different records overlap.
The copy of a path's state [for consistent reports](bulk-tcp-after-a-punt.md#the-dead-path-again) adds a lookup to each packet that goes through the stack. In `adopted-tcp-wire` the classifier and its helpers took 10.3% and 9.4% with it, and 9.0% without.
The other run without it is not comparable: its worker took 35%, for no traced cause.

| Considered and not built | Reason |
|---|---|
| Direct packet access instead of helpers | All copies of all helpers take 1.2%, and only a third of them are reads of headers |
| Fewer atomic operations | The samples of the classifier cluster behind its ten locked instructions, at about 0.15% each. The ordering rules need most of them |
| Skip the IP stack if the host's firewall plainly accepts the packets, and redirect to the VXLAN device | An estimated 15% behind a firewall. But the firewall's counters would stop, which the documents and a test promise, and a second queue to the device needs its own ordering rule |
| Decapsulate wire-sized Geneve at the uplink, and merge it in a veth pair with GRO | An estimated 10%. One receive ring of 256 packets for all CPUs would lose frames |
| Hook the fragment masks only while `br_netfilter` is on | 6% of `adopted-tcp-wire`. Linux does not announce that setting, so tenants' fragments could mix until the next poll |

### Old against new

These are ratios to kernel VXLAN, on the [fast path](../docs/fast-path.md), from `bench/compare --no-hugepages --seconds 1` on a 32-vCPU AMD EPYC virtual machine with Linux 6.18.
It ran nothing else, but six cases at a time, each on its own 4 to 8 CPUs. Each cell is the range of three runs, in which the two commits alternated.
Two hosts use Geneve with tags, and the frame rows are half VXLAN unless their name says otherwise.

| Case | Per core at 292ff587 | At 5baec1fa | In total | Goal |
|---|---|---|---|---|
| `adopted-64` | 1.21-1.40 | 1.30-1.36 | 1.33-1.36 | 1.5: missed |
| `adopted-64-geneve` | 1.16-1.40 | 1.00-1.28 | 0.98-1.41 | 1.5: missed |
| `adopted-64-vxlan` | 1.14-1.27 | 1.25-1.28 | 1.14-1.35 | 1.5: missed |
| `adopted-64-firewall` | 0.59-0.63 | 0.69-0.72 | 0.63-0.68 | 1.0: missed |
| `adopted-400-peers` | 0.43-0.81 | 0.75-0.99 | 0.80-1.16 | 1.5: missed |
| `adopted-400-peers-geneve` | 0.78-0.99 | 0.48-1.17 | 0.49-1.44 | 1.5: missed |
| `adopted-400-peers-vxlan` | 1.04-1.10 | 0.97-1.18 | 1.14-1.37 | 1.5: missed |
| `adopted-400-peers-firewall` | 0.47-0.69 | 0.66-0.71 | 0.72-0.82 | 1.0: missed |
| `adopted-tcp` | 0.88-0.90 | 0.84-1.00 | 0.84-1.02 | 1.0: missed |
| `adopted-tcp-vxlan` | 0.75-0.90 | 0.95-0.97 | 0.97-1.01 | 1.0: missed |
| `adopted-tcp-firewall` | 0.71-0.75 | 0.74-0.83 | 0.79-0.84 | 1.0: missed |
| `adopted-tcp-wire` | 0.57-0.72 | 0.69-0.78 | 0.42-0.49 | 0.9: missed |
| `adopted-tcp-wire-vxlan` | 0.97-1.13 | 0.80-1.05 | 0.76-1.03 | 1.0: missed in two runs |
| `adopted-tcp-8-streams` | 1.04-1.14 | 1.02-1.08 | 1.00-1.06 | 1.0 |
| `adopted-tcp-8-streams-vxlan` | 1.00-1.07 | 0.92-1.10 | 0.92-1.10 | 1.0: missed in one run |
| `adopted-tcp-8-streams-wire` | 0.61-0.74 | 0.61-0.71 | 0.25-0.39 | 1.0: missed |
| `adopted-ping` | 0.95-0.98 | 1.02-1.10 | | 0.95 |
| `adopted-ping-vxlan` | 0.93-1.22 | 1.07-1.14 | | 0.95 |

The longest stall of a bulk TCP connection was 1.9 to 3.2 ms in a switch, 3.1 to 4.3 ms in a handover, and 8.3 to 17.1 ms in an adoption, which misses the goal of 10 ms in two runs.
No run had a retransmission timeout.

Only `adopted-64-firewall`, `adopted-tcp-vxlan` and `adopted-ping` have ranges that lie wholly above the old ones, and no change was aimed at the last two. The runs of 1 s include the setup of
14,000 routes in the 400-peer rows. `adopted-tcp-wire-vxlan` and `adopted-64-geneve` may have become slower: their medians fell from 1.08 to 0.84 and from 1.25 to 1.22, with overlapping ranges. That was not traced.
