# Over a veth uplink, the payload of a guest's UDP aggregate is read as tunnel packets

Status: fixed, except for a socket that is older than its link's GRO. Severity 1. Commit 292ff587 has it too.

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

**Fix:** the link and the source port decide, and no longer the tables, which lagged after a hand-back. A virtual link with GRO gets a VXLAN socket without `UDP_GRO`, which needs no `CAP_BPF`.
See [the framing of a merged message](../message-framing.md).

**What remains:** a socket that a handover has inherited from an earlier release on such a link, or whose link gets GRO later. A restart of `overlayd` ends that.

**Tests:** `test_payload_of_a_udp_aggregate_is_not_read_as_a_tunnel_packet`, `test_forged_tunnel_header_over_a_veth_pair_with_gro` and the expected failure `test_forged_tunnel_header_after_gro_is_turned_on`, in tests/fast_path/test_virtual_links.py.
