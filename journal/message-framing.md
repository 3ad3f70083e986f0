# The framing of a merged message

A socket with `UDP_GRO` returns two different things in the same way: a run of tunnel packets, and one tunnel packet whose inner UDP datagrams a virtual link has not split.
Reading an aggregate as a run lets a guest forge tunnel headers. Reading a run as an aggregate gives a guest the other tenants' frames in it.
Release 0.5.0 decided by the second tunnel header, the tables and a flag of the socket filter, and testers broke each of the three.

| Option | Result |
|---|---|
| Drop only a message that fits both readings | Wrong guess. A guest can make an aggregate whose lengths fit neither, which then passes as a run. No rule on the content is sound |
| Ask the socket filter | It sees `gso_size`, `gso_segs` and `napi_id`, but not `skb->encapsulation`. A guest can choose a size at which the counts agree |
| No `UDP_GRO` on any virtual link | Sound. The runs between two `overlayd` on a plain veth pair would take about nine times the queue memory, by `get_datagram_cost` |
| A second socket for kernel senders | Sound, and covers a link that changes. Not built: it needs an order across two sockets at an owner change, and a handover to an earlier release would lose the second queue |
| Turn `UDP_GRO` off on an inherited socket | Linux reports the segment size only while the option is on, so a queued run would be read as one packet |
| **Decide by the link and the source port** | Chosen. [The table](../docs/underlay.md#virtual-links-to-a-host-that-is-not-adopted) has the cases |

An independent tester then showed two regressions. The first version listed the virtual kinds of device, so a macvlan uplink passed as a wire; it now lists the wires. It also took every lane port for an `overlayd`'s,
so a kernel with a wide `srcport` range lost its aggregates on those ports. For those ports alone, the tables and the second header decide again.

**Costs,** not measured: on a virtual link with GRO, VXLAN is received one packet at a time. Adopted peers now also take their slow path toward a host that is not adopted and has virtio-net, a veth device beside its NIC, or `segmentation_offload = false` on a virtual link.

**What remains:** a socket that has `UDP_GRO` while its virtual link has GRO, because it was inherited from an earlier release or because GRO was turned on later. Until a restart, the second header decides there.
It also does for a kernel that sends from a lane's port over a plain veth pair.
