# Bulk TCP after a punt

## Problem

`adopted-tcp-8-streams` fell from about 0.9 of kernel VXLAN's total to 0.56 to 0.73 on an idle machine, and its result followed the share of frames on the fast path: 99.9% gave 44 Gbit/s, and 98.7% gave 26.
The first guess was noise, because one binary gave 0.74 and 1.06 on four cores within two minutes.

A trace of the grants and of the relays' reads showed the cause. After one second, a busy peer's lanes spread over 15 ports, and each busy lane holds its frames for a round trip. That punts a few aggregates,
which blocks their routes. The worker then took about 0.7 ms for each aggregate of 45 segments, while the guest was delayed by only 0.1 ms for each. So the relay stayed full for over a second in two of three runs.
The bursts of one window also reset the count of lagging frames, so the drops never began. The slow path had become that slow when `overlayd` stopped sending UDP checksums, which ends segmentation offload.
That last link is inferred from the commits, and was not measured.

## Options

| Option | Outcome |
|---|---|
| Spread an adopted peer's lanes from the start | Not built. It helps this benchmark, but not after a stage change or a fragment, and each idle peer would test 15 paths |
| Delay the guest for as long as the worker needs | Not built. The wait is a busy loop with softirqs disabled |
| Drop aggregates earlier | Not built. It loses frames within capacity |
| **The worker writes the aggregate back to the relay, and the classifier sends it on the blocked route** | Chosen |

The worker puts the packet's ports and sequence number into the shared tables first, and the classifier replaces them with its result. A packet that the classifier refuses is segmented as before.

The worker's scheduler gives each backlogged port equal time, and eight guests together send faster than it returns packets. So one poll returns packets for up to 3 ms, which empties one relay after the other.

The first version reordered segments behind a veth pair with GRO, in 7 of 8 runs of an existing test. A packet from a TAP device has that device's socket, Linux leaves it on the last segment only,
and GRO takes a packet with another socket for another flow. The classifier now sends a clone, which has none.

## Results

`bench/compare --no-hugepages --only ours --case adopted-tcp-8-streams` on four cores of a loaded 32-vCPU AMD EPYC virtual machine, with the trace compiled in. The two sets were run 13 minutes apart, not alternately.

| | Gbit/s | On the fast path | Batches that the sender read from its relays |
|---|---|---|---|
| Before | 20.7, 18.6, 12.1 | 100.0%, 99.3%, 98.2% | 29, 1,071, 1,736 |
| After | 22.2, 22.6, 21.8, 21.2, 22.4 | 100.0% in each | 11 to 51 |

## A dead path under bulk traffic

A path with a frame that has no copy waited 2 s for its fence, and one bulk connection took the copies from every flow of its lane.

- TCP and the other protocols now have separate budgets, and the others' is ten times as large. The ring has 4 MiB instead of 2, so that it holds their burst. The cost to large UDP frames was not measured.
- A TCP packet without a copy postpones no fence. Its guest sends it again after about 200 ms, so waiting 2 s for the original saves nothing.

With six connections of 400 Mbit/s, 64 UDP flows and half of the ports dead, on four loaded cores, the UDP flows waited under 1.5 s and lost nothing in 8 of 12 runs. Two runs waited 2 s, and two lost 1 and 19 datagrams.
Several CPUs send on one path there, so the records have another order than the wire. The sender then cannot tell whether the frames around the last delivered one have arrived, and either waits or gives them up.
That is the traced cause of waits in a run with logging, and the presumed one of the losses. One such run also had a frame without a record. The next step is to number a path's packets after the qdisc, in `overlay_queue`.

## The receiver's overload rule

A standing TCP backlog made the classifier drop all packets of its flow group, so UDP between the same VMs was lost, and it began after 1,536 frames, which a sender's finite backlog reaches.
It now drops only TCP, and only after 100 ms. Other protocols are dropped once the socket is full, instead of half full.

## The dead path again

The guess above, that the records have another order than the wire, explained only a small part. A trace of every report whose count differed from its last frame's number had 392 and 1,659 such
lines in two failed runs. Nearly all came in pairs such as -45 and +45: the classifier records a path's last packet at the uplink, and counts it at the VXLAN device, one queue later.
The sender took each pair as evidence of a lossy path. That had two effects:

- At the fence it gave up the frames of the millisecond behind the last delivered one. Both traced losses were of this kind.
- If 110 ms lay between the two reports, it had forgotten the first. The second then looked like frames that had overtaken, which makes a path unrepeatable for 2 s.

| Option | Outcome |
|---|---|
| Forget missing frames later | Not built. An old loss would then hide an early frame, which would be sent twice |
| Report no last frame, or no count, while packets are in the queue | Not built. The sender would free lost frames without their too-big signals |
| A protocol field for the queued frames | Not built. It is exact, but every decision on a drain would need it |
| Report the previous report's state again | Not built. It can be older than the 110 ms after which a frame counts as lost |
| **The classifier copies the path's state before each burst** | Chosen. The sender sees a request that has overtaken the burst, which it already handles |

The copy is a second entry in `delivery_map`, so no map changed its layout. It costs a lookup for each packet that goes through the stack, and 150 bytes for each burst.

The ring's reader also stopped at a record that another CPU was still writing, and the frames from there on were counted without a copy. It now waits up to 0.5 ms.
No trace had such a gap after that change, and none was taken before it.

Each run below has the test's two stages, on four cores at a load average of 50 to 130. The sets ran one after the other.

| Version | Failed runs | Mismatched reports in a run |
|---|---|---|
| Before | 4 of 8 | |
| With the reader's wait | 2 of 6 | 400 to 1,700 |
| Only with the sender's change of e55f2591, which gives frames up only after an unexplained loss | 1 of 10 | |
| With the reader's wait and the copy | 0 of 6 | About 15 |
| With all three | 2 of 12, which lost 2 and 3 datagrams. They were not traced | |
| Also with `skip_early_packets()` | 0 of 12 | |

The mismatches that remained were real: a datagram from another CPU between the segments of the last delivered aggregate. `skip_early_packets()` counts such frames as delivered if the count fits only them.
The sender still cannot decide if a path dies inside such an overlap, or beside another frame with a copy. That needs the receiver to name more than one frame, so the test keeps its mark.
