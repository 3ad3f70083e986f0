# Adopting the platforms' own defaults

## The problem

Release 0.4.0 refused the default hosts of Neutron, CloudStack, OpenNebula and Incus: UDP port 8472, any TTL but 64, a multicast group, and `proxy`.
Linux cannot change a device's port or its `proxy` flag, so the only remedy was to rebuild every tunnel. With `--force`, a fleet on port 8472 reached
`finalize` while the kernel still carried every frame, past the rules.

The options below were compared by reasoning and against tests. Only the chosen ones were built, and none was benchmarked.

## The port

| Option | Verdict |
|---|---|
| A key in `overlayd.toml` | One more thing to get right on every host, and nothing would notice a disagreement |
| A port for each peer | A lookup for each packet. Kernel hosts with different ports cannot reach each other anyway |
| A fleet-wide field beside the hosts | It needs its own way through the store, the deltas, the saved tables and the file |
| The same value in every host's entry | Chosen. It travels wherever a host's entry does, and setting it rewrites every host once |

`overlayd` keeps the port in one process-wide variable, and starts again if it changes. Passing it down would have added a parameter to three kinds of uplink, the
IPsec guard and every caller of `find_vxlan_networks`. The restart costs no frame, because the controller changes the port only while no host forwards.

## The multicast group

| Option | Verdict |
|---|---|
| `sync --force` replaces the group on every host first | What 0.4.0 needed. It changes every device, and the platform's next bridge has the group again |
| The peers' agents add a unicast destination for an adopted host | No instant is right for it. Before the owner changes, the kernel delivers both copies, and after it, broadcasts are lost until the agents follow |
| The classifier gives a group's packets the host's address | Chosen. The peers change nothing, and the hold and the order of an owner change apply as to any packet |

The first version updated the UDP checksum with `bpf_l4_csum_replace`. Numbered Ethernet frames passed, but no DHCP offer arrived. Behind a veth pair, such a packet has an unfinished
inner checksum and a final outer one, and the helper takes the unfinished one to be the outer. The classifier now tells the two apart by whether the field equals the pseudo-header's sum.

## `proxy`

A `proxy` device answers ARP requests from its neighbor table, and discards every ARP frame. A guest behind an unmanaged peer therefore cannot reply.

| Option | Verdict |
|---|---|
| Copy the neighbor table to a map, and reply in the classifier | A second table to keep current, and a second ARP responder |
| Give requests only to the device | It keeps the suppression, but a guest that has just moved here gets broadcasts through `overlayd`, and would miss them |
| Give them to the device and to `overlayd` | Chosen. It delivers all that the kernel did, at the cost of flooding ARP as a network without `proxy` does |

The first design handled neighbor solicitations too. That was needless, because the device does send advertisements.

## TTL and DSCP

They are host-wide, and not for each network, because probes and markers have no network and must fail wherever frames would.
`tos inherit` still needs `dscp_classes`. A marker proves a drain only for its own queue, so an exact copy of 64 values would need 64 lanes. A default list
would silently clear the values that it lacks.

## What the tests of whole platforms found

Every setting passed its own test before these failed.

- The agent gave each VXLAN device a recognizable MAC address. That flushes the device's neighbor table, permanent entries included, so it cut off a fleet
  with l2population before any host was adopted. A host that reports its ports now keeps its addresses.
- `take-over` refused the IGMP reports of a firewall bridge, and of the peers' bridges, as unknown guests.
- `hand-back` ran `sync --force`, which removes the group and a Proxmox zone's other peers, and replaces FRR's entries. This one was found by reading.
- A connection to a VM that had returned to an earlier host timed out. That was the test's fault: Neutron deletes a removed port's conntrack entries, and the test did not.

## `vlan_filtering`

Incus turns it on for every bridge, with all ports untagged in VLAN 1. Frames still cross the bridge on an adopted host, and the fast path does not bypass such a bridge,
so the bridge keeps enforcing its VLANs. Only the forwarding entries needed a change: those with a VLAN were skipped, and a filtering bridge learns no others.

Of two runs of that test on Debian's 6.12, one ended in an `int3` oops of the guest's kernel, at a patched jump in `__netif_receive_skb_core`. That looks like a stale
translation in QEMU's multi-threaded TCG, which was not confirmed.
