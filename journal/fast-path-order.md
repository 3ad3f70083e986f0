# Reorderings of the fast path

Three were known without a cause: up to 24 datagrams on an emulated Linux 6.1, 1 of 242,640 on an overloaded machine, and 12 during a restart. The `fq` qdisc was a fourth.

## A small packet overtook one in the VXLAN device

The classifier decapsulates a small packet at the uplink only while its flow group has no admitted packet in the VXLAN device. But that count is reset after two periods, because a packet can be dropped on the way.
If a CPU stalls for 100 ms with a packet in the device's GRO cell, the next small packet passes it. Only a later *punt* was guarded against.

`gro_flush_timeout` on the VXLAN device stands in for the stall in `test_small_segment_does_not_overtake_one_that_stays_in_the_vxlan_device`. The old code reordered the two segments in one of three runs
with wire-sized packets. In the others, GRO apparently did not hold the first. This fits the single reordering under overload, but that run could not be repeated.

Dropping the late packet, as after a punt, would turn the reordering into a loss. Instead, a group whose period expires with a missing packet takes the stack for 2 s.

## Linux 6.1 in QEMU

The test's links were veth pairs, which queue a packet on the sending CPU. Linux 6.1 leaves such a queue to `ksoftirqd`, so under emulation it can wait for milliseconds.

| Run | Datagrams | Reordered |
|---|---|---|
| Kernel VXLAN | 13,868 | 0 |
| Adopted, with stage changes and handovers | 12,360 | 35 |
| Adopted, through the cutover, with receive packet steering to one CPU on each link | over 22,000 | 0 |

Sniffers on each hop recorded the later part of that run, with 24 reordered datagrams. None was out of order at the sender's uplink, 12 were at the router, 8 more at the receiver's uplink, and the last 4 at the guest's port.
So the links reorder. Kernel VXLAN is spared because one thread sends the whole flow, whereas here the worker and the guest take turns from different CPUs.
The last 4 had presumably arrived on two CPUs, and so crossed two GRO cells. A NIC gives one path to one CPU, but a host whose uplink is a veth pair without steering has this fault.

The test now steers each link to one CPU, and has passed once. In another run the emulated machine locked up on all CPUs, for no traced cause.

## The restart

[restart-queues.md](restart-queues.md) describes a wrong last frame after a long silence of the receiver, which made the sender repeat frames. Whether the 12 reordered datagrams had that cause is not known.

## `fq`

`fq` takes a packet's hash as its flow only if the packet has no socket, or an unconnected one such as a TAP device's. `overlayd`'s sockets are connected, and so are those of a guest behind a veth pair.
No helper detaches a packet from its socket at an egress, but a clone has none. `overlay_orphan` therefore sends a clone and discards the original. It is added only with `fq`, because it also ends the socket's backpressure.

On Linux 6.1, a fragmented datagram overtook 25 queued ones without the filter, and none with it.

A fair qdisc below a shaper was not noticed at all, because only the root's kind was read. Now every qdisc of the NIC counts.

## A worker that changes its CPU

`test_restart_keeps_the_slow_path` reordered up to 39 broadcasts on a loaded machine while a backlog arrived. Only broadcasts had passed through the receiver's worker.
Sniffers found them in order at the uplink and at the relay, and out of order at the VXLAN device. Between those two lies the writing CPU's backlog. If it is long, a write returns with its frame still in it,
and the next write can come from another CPU. That had been the first guess, and was wrongly dismissed because each write also runs the backlog.

The classifier now counts those frames, in 8 counts for all CPUs, and `RelayOrder` refuses a write from another CPU until the count has fallen to its earlier value, or for 100 ms. The frames wait in the port's queue.
Two gaps remain: a thread that moves within its write, and a frame that enters the backlog while those of another port leave it.

With eight restarts in each run and several runs on three or four cores, 4 of 9 runs reordered frames before the change, and none of 21 after it.
