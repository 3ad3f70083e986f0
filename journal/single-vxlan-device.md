# FRR's single VXLAN device

The classifier knew a network by its bridge and its VXLAN device. FRR recommends one of each for all networks, with a VLAN for each VNI.
The options were compared by reasoning and against tests on Debian's Linux 6.12, with FRR 10.3. None was benchmarked.

| Question | Options | Chosen |
|---|---|---|
| The network of a frame at the tunnel's egress | That of the guest's port; the frame's tunnel metadata | The metadata. A port whose VLAN has just changed would otherwise send into its old network |
| How a frame from `overlayd` enters its VLAN | Tunnel metadata; a VLAN tag | The tag. A program can attach only the metadata of a packet that is to be sent |
| Holding a frame in a hand-back | At the tunnel, with the peer's address as new metadata; at the uplink, as for a broadcast | The uplink. It needs no new code, but a large TCP segment is held as its packets |
| A port without a mapped VLAN | Attach it to no network; leave it unattached | Unattached, which blocks it too. Every new port is in that state at first, and its first frames are then held for the right network |
| Fragments with `br_netfilter` | A mask for each VLAN; a refusal | The refusal. The masks depend on the bridge, and an IP hook does not see the VLAN of an untagged frame |

A forwarding entry that is written without a VLAN goes to every VLAN of its port. On the shared tunnel, the entry for an awaited guest would have
taken another tenant's frames for the same address.

## Sticky entries

The first run with FRR failed at a migration from an adopted host to an unmanaged one, and so did the layout with one device for each network.
`overlayd` wrote a sticky entry for each guest, FRR announced the address as static, and the destination's bridge refused to learn it.
The earlier test had passed with FRR 8.4. In the failed runs, an address became static when a take-over replaced an entry that FRR had announced already.

The flag keeps late frames from the tunnel from moving the entry. FRR's layouts turn learning off on that port, so there the entry is now static without the flag.
A new port can then move it before its programs are attached, so each new port makes `overlayd` write its network's entries again.
