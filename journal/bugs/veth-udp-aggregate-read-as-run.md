# Over a veth uplink, the payload of a guest's UDP aggregate is read as tunnel packets

Status: fixed for veth and netkit links without NAPI, which is their default. Open for other virtual links. Severity 1. Commit 292ff587 has it too.

**Trigger:** a managed host that is not adopted has the UDP uplink on a link that passes aggregates on, such as a veth pair. A guest of a kernel VXLAN host sends with `UDP_SEGMENT`,
and puts a tunnel header into its payload at the offset of the segment size. The fast path passes on the same aggregates.

**Effect:** the receiver accepts that as a packet from the sending host. It can name any network and any VM of that host, so a frame crosses to another tenant. A physical NIC splits the aggregate first.

**Cause:** `UDP_GRO` reports the segment size of an inner UDP aggregate exactly as that of a run of outer datagrams. `finish_packets()` tells them apart by the second tunnel header, which the guest can imitate.

| Option | Why not |
|---|---|
| Trust the lengths in the first inner header | The guest chooses them. On any link, it could then receive the rest of a run, with other tenants' frames |
| Drop a message that fits both readings | On any link, a guest could make the receiver drop the other tenants' frames in its run |
| Drop it in the socket filter, if it has no outer checksum, or neither a lane's port nor a NAPI identifier | Kernel VXLAN sends checksums, and a veth pair can have NAPI. A run that GRO has merged must never meet that condition, which was not established for redirected packets |
| Turn `UDP_GRO` off on every veth uplink | Linux then splits the runs between two `overlayd` too, which are safe. By its costs, the backlog of `share-drops-sole-network-segments` would no longer fit. A handover cannot turn it off either, because queued runs would lose their segment size |
| A second socket without `UDP_GRO`, for the packets that no `overlayd` has sent | Not built. It would cover every link, but a fast-path lane then reaches two sockets, and must keep its order across them |

**Fix:** on a link of veth or netkit devices without a NIC, a message from a kernel's source port of an unmanaged peer is always one packet, and the host withholds `kOffloadedPackets`.
Runs between two `overlayd` keep `UDP_GRO`. The cost is that adopted peers send to such a host on their slow path.

**What remains:**

- A virtual link with NAPI, where GRO makes real runs: veth with GRO on, a bridge with a NIC and the peer's veth device, or a virtio NIC that receives tunnel aggregates.
- The time in which the receiver's tables still call a peer managed after its hand-back.
- Without `CAP_BPF`, no filter reports NAPI, so a veth device with GRO on loses the runs that it merges from a kernel's packets.

**Workaround:** `segmentation_offload = false` on the receiver.

**Tests:** `test_payload_of_a_udp_aggregate_is_not_read_as_a_tunnel_packet`, and the expected failure `test_forged_tunnel_header_over_a_veth_pair_with_gro`, in tests/fast_path/test_virtual_links.py.
