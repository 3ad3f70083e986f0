# Receiving in the kernel

## Problem

After an adoption, every received packet crossed a socket, `overlayd` and a relay. A prototype had shown that tc-BPF can decapsulate at the kernel's speed, but it dropped whatever it could not deliver.
The product has to give those packets to `overlayd`. One flow then has two ways to its guest, and P3 must hold in both directions:

- A later packet must not overtake a punt that waits in the segmenter, a socket or a port's queue.
- A punt must not overtake an admitted packet that waits in the VXLAN device's GRO cell. A polling worker delivers in about 10 µs, and a NIC's poll runs for longer before that cell gets its turn.

Either packet can also vanish without notice: in a full socket, a firewall, a checksum test or a crash.

## What is counted together

| Key | Outcome |
|---|---|
| The path | FIFO by construction, but one tenant's punts put every tenant of that source port on the slow path. It also misses a peer that changes its source ports |
| A hash of VNI and addresses in one table | With 16,384 entries and 1,000 pairs from 0.4.0 senders, 6% of the other pairs would share an entry with one |
| The local VM, and 16 groups of sources | **Chosen.** No entry has two tenants. The inner ports are left out, because a later fragment has none |

## How a count recovers from a drop

| Option | Outcome |
|---|---|
| `overlayd` acknowledges sequence numbers | It heals by itself, but only if a group's punts are delivered in order. Two workers break that |
| A count that is reset when the socket is empty | A steady flow always has a packet between the classifier and the socket, so the count never proves anything |
| A count for each period, with the period in the packet | **Chosen.** A period expires after 50 ms and one drain of every socket. The same drain opens a new or moved VM, whose earlier packets had no count |

The period first went into the tunnel header's last reserved byte. Release 0.4.0 has a sequence number there, the UDP checksum covers it, and only the first datagram of a segmentation run would get it.
The outer TTL has none of these faults, and `IP_RECVTTL` reports it.

A punt that finds admitted packets in its group waits in its port's queue. Spinning was rejected, because the softirq may need the worker's CPU.

## What is not punted

Each punt can take a 10 Gbit/s stream between the same two VMs to the slow path, from which TCP never returns by itself: it sends a segment for each that is delivered.
So everything frequent stays in the kernel: SYN segments (the classifier clamps the MSS), ARP replies and other frames that are not IP, fragments, ECN marks and unverified outer checksums.
The VXLAN device does most of that, which is why Geneve is rewritten to VXLAN with both checksums adjusted, instead of being decapsulated.
For the remaining cases, a worker that sees a backlog fail to shrink has the classifier drop the group's packets until it has caught up.

Sources are published ahead of their traffic, unlike the transmit path's routes. A cache that fills on demand would send each running stream through `overlayd` at the moment of the adoption.

## Faults that the tests found

| Symptom | Cause | Fix |
|---|---|---|
| About one TCP segment in 20 MB overtook the aggregates before it | `gro_cells_receive` gives a cloned packet to the backlog instead of the cell. TCP behind a veth pair sends clones, and only aggregates are unshared | `bpf_skb_change_head` of 0 bytes unshares it. 25 out-of-order events in 25 transfers became 0 in 12 |
| The same test failed with GRO on the link | Not Overlay: veth's ring of 256 packets overflowed, also with plain kernel VXLAN | A smaller window in the new part of the test |
| No ARP reply arrived in Geneve with tags | Removing the option moved the UDP header behind the start of an unfinished outer checksum, so Linux verified the field | The checksum of such a packet is cleared. No helper tells `CHECKSUM_PARTIAL`, but `bpf_l4_csum_replace` changes nothing in it |
| Linux 6.12 and 6.18 refused the program at a million instructions | They rejected the type information for its template names, so global functions were verified at each call. Then the search for the MSS option alone took 740,000 | `-gsimple-template-names`, and one global function for each option: 84,000 in all |
| Drains took 110 ms on a lossless underlay | The reported last frame was the last one delivered. GRO and punts deliver a path's flows in another order than the wire, so the sender took delivered frames for missing | The last packet is recorded at the uplink, with a flag for a later punt |
| A restart lost up to 2,300 datagrams of a pair | They followed one punt into the closed socket | The classifier looks the socket up before it makes a packet follow |
| A handover from 0.4.0 corrupted 215 ms of datagrams behind veth | Peers used their classifiers while the old programs, which finish no checksums, were still attached | The capability `kOffloadedPackets` is withheld until they are replaced |
| 1 to 18 of 100,000 datagrams were reordered behind GRO | GRO held `overlayd`'s packet, which had a UDP checksum, and passed the classifier's next one, which had none | `overlayd` sends no checksum on such a host, and so loses UDP segmentation offload there. Turning `UDP_GRO` off at the receiver would not have helped a kernel VXLAN receiver |
| Rare false fences remained on paths with broadcasts | A later punt was delivered in the same 65 µs tick as the kernel's last packet, and lost the tie | The flag decides the tie |
| 16 frames arrived twice in a handover under load | The new workers answered a fence before the control thread had given them the maps, so the reply lacked the kernel's deliveries | They get the maps before their first poll |

One more race was closed without being observed. A frame that `overlayd` has written to a relay still crosses a CPU's backlog, and before Linux 6.5 that waits for a runnable `ksoftirqd`.
The classifier therefore counts it as a punt until it reaches the VXLAN device.

## Measurements

All are from Linux 7.3 and veth links, on a machine with a load of 60 to 130 on 32 CPUs.

The CPU time for one received 64-byte UDP frame was measured in the injecting thread, which runs the whole receive path up to the guest's TAP device and includes the injection.
The figures are medians of 15 alternations with a stock host.

| Path | Time, divided by kernel VXLAN's |
|---|---|
| Bypass, VXLAN from an unmanaged peer | 0.59 |
| Bypass, Geneve with two tags and the path's counts | 0.61 |
| Bridged, with one nftables rule on the bridge, either format | 1.6 |

On the bypass, the admission takes 7% of the samples and the other BPF code about as much, so little is left to tune. On the bridged path, BPF takes 9%, the outer IP stack and the VXLAN device 11%,
and the raw socket of [the redirect](socket-redirect.md) 5%. nftables takes 20%, and all but one of its rules are Overlay's own: five `inet` chains, which `br_netfilter` makes each frame pass twice, and those of the bridge.

Ten punts were injected into an iperf3 stream of about 8 Gbit/s, five of them while `overlayd` was paused for 20 ms. Nine times the stream returned to the kernel by itself, after 47 to 639 segments.
Once it needed the overload rule, which dropped 720 segments. There was no retransmission timeout.

## Not done

- **Decapsulating at the uplink for a bridged port** would save the 16% of the outer stack and the raw socket, and one pass of the `inet` chains. The frame would then wait in the backlog, and an aggregate of the same flow in the GRO cell, so each group needs a third count.
- **One Geneve stream of wire-sized packets** reaches 0.7 of the kernel's rate per core, because nothing merges its packets before the classifier. A Geneve device on port 6081 would give them GRO, but this kernel has none to measure with.
  Giving GRO's lookup the VXLAN socket does not work, because that parser takes the option for the inner header.
