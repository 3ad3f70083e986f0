# Isolation on an adopted host's bridges

## Fragments of two tenants in one queue

With `br_netfilter`, conntrack's reassembly key is the addresses, the protocol, the identification and the zone. On Debian's 6.1, one tenant got 800 bytes
of another's datagram. On Linux 7.3 both datagrams were lost. IPv6 has the same fault on 7.3, whose key has no device for a global address.

| Option | Outcome |
|---|---|
| A zone for each bridge, on all packets | Passes both scripts. But the first template wins, so the operator's `CT --zone` and `notrack` rules stop working, and `conntrack -D -w ZONE` no longer ends a connection whose rule is gone. Existing entries are in another zone, and do not tell their bridge |
| A zone on fragments only | Wrong guess: that reassembly drops the template. Measured on 6.1.197 and 7.3: all 4 reassembled packets had our zone, and none the operator's. A fragmented reply of an established flow would be `new` |
| A mask on the identification, in the classifier | 16 bits, which a tenant can try in full |
| Translating identifications with a table | 65,536 values for 30 s allow 2,200 datagrams/s for each pair of addresses, and an eviction is a leak |
| XOR on the addresses at priority -402, undone at -399 | Chosen. Tracking is not involved at all, so nothing has to be refused, copied or restored |

A bridge's mask is the XOR of one secret 64-bit value for each bit of its ifindex. The table is therefore constant, names no device, and covers firewall bridges,
which are where Neutron's hybrid plug and Proxmox filter. The secret comes from the segmenter's random MAC addresses, so a restart keeps it.

Failures on the way:

- `iif & 0x80000001` kept `nft` from printing a device's name, but it printed a negative number and could not load it. The operands now have all other bits set.
- Linux 7.3 silently skips a store of the last 8 bytes of an IPv6 address. The rule stores all 16. Only the test with IPv6 showed it.

`nf_conntrack_bridge` reassembles and tracks in one hook, so a mask would be tracked too. Measured on 6.1: it leaks without zones, and not with them.
There the operator's zones do precede the reassembly, so `take-over` refuses a bridge firewall whose zones do not differ, and `overlayd` [repeats the check](bugs/late-prerouting-chain-unnoticed.md).

## Ports without the classifier

Release 0.4.0 had one persistent table with 12 sets, five of them for guessing from MAC addresses. A flush opened the bridges for up to 4.7 ms, a saved ruleset
failed to load once a port was gone, and a guest with a stopped VM's address was cut off silently.

No state of a bridge closes its future ports on every supported kernel:

| Option | Obstacle |
|---|---|
| `vlan_filtering` without a default VLAN | The development kernel lacks it, VLAN-aware bridges must be adoptable later, and a new port's first frames would be lost instead of held |
| User-space STP, whose new ports begin blocked | Needs `/sbin/bridge-stp` and the initial namespace on 6.1. A carrier flap would block a running guest while `overlayd` is down |
| Marks that the classifier checks | Already so for frames toward an attached port. Two unattached ports pass no program |
| Port flags such as `isolated` and `locked` | A new port has none |
| `meta ibrname` | Exact, and used where the kernel has it. The development kernel does not, so the inference from floods stays |

So the table stays, with three changes. None of the first four options was built.

**A flush.** An owned table survives a flush but not its process, and only its owner can write it. The keeper therefore mirrors the persistent table.
A mirror that always applied would drop a new port's frames until the keeper had caught up. So the original sets a flag in `skb->priority`, and the mirror
judges only frames without it. The mirror has no input chain: it would learn a port as open without having seen the copies that prove otherwise.

**A saved ruleset.** Keys are ifindexes XOR 2^30, which `nft` prints as numbers. The earlier attempt stopped there, because a stale table that loads cuts guests off
after a hand-back. Now every chain first jumps to an empty chain whose name ends in a space. `nft` loses the space, and merges it with a chain that accepts.

**Other bridges.** The host cannot tell two VMs on a bridge without its VXLAN device from two unrelated guests. It now fails closed by port, and only while
a rule could be bypassed: two VMs of one network with rules have no port. The error names the port and the alias that exempts the bridge. This replaced the five
sets, the VMs that had "run beside" a port, the rule for missing bridges and the saved names of foreign bridges. The cost is that an undeclared host-only bridge
admits only one new port in that state, whatever its address.

## Faults that an independent test found

| Fault | Change |
|---|---|
| `nft -f` of a saved ruleset without a flush, while `overlayd` was down, appended each XOR rule a second time. The masks became zero, and two tenants' fragments shared a queue again | Each toggle chain ends with `accept` |
| A source filter at the prerouting priority -400 saw masked addresses, and dropped every IPv4 fragment | `take-over` refuses chains from -402 to -398. Linux orders hooks of one priority by their age, so none can be placed directly beside the reassembly |
| A VM's shutdown blocked another overlay's bridge with the same VNI on port 8472, although it had the alias `overlay-host-bridge` | The alias exempts it |

[A fragment's class](bugs/conntrack-changes-fragment-class.md) and [a host-only bridge with only new ports](bugs/restarted-guests-of-host-bridge.md) were fixed later.

## A reused ifindex

The set of attached ports outlives a deleted port while `overlayd` is down. A new device with that ifindex got the bridge's frames. In the other direction,
the classifier's stale entry made its frames those of the deleted guest.

| Option | Outcome |
|---|---|
| The keeper removes a deleted port from the set | Not built. It races with the new port, and the keeper can be down too |
| Key the set by ifindex and name | Not built. Hypervisors reuse names, and a rename would cut a guest off |
| The sender's classifier marks the frame | Proves only the input port |
| **A device group, which rules can match and which ends with the device** | Chosen |

An operator's own group is left alone, because firewalls match on it. So a successor that is created in such a group still passes.

A hand-back resets the group only once the keeper's mirror has gone, and waits 1 s for that. The mirror of a paused keeper would otherwise block the ports.

The group also gave the `forward` chain a first rule without a set, on which the original and the mirror always agree: see [the fast path's speed](fast-path-speed.md).

## The filters of an `external` VXLAN device

The [detour](bugs/late-vxlan-filter-not-applied.md) relied on `encap_bypass_if_local()`, which `vxlan_xmit_one()` skips for a frame with tunnel metadata. With the detour's entries
for each VNI, such a device encapsulates the frame to 127.0.0.1 and receives it again, with its hash and its VNI. The socket lookup had to leave that address to the kernel.
The frames cross the firewall's rules for `lo`, and are lost if those drop them.
