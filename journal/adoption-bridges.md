# Where overlayd joins a stock host

## Problem

Release 0.2.0 redirected each guest's TAP device straight to its relay, and matched the two by
interface name. Reproductions showed what that costs: isolated ports, bridge rules and rate caps
stopped applying without a word, two restarted VMs that swapped `vnetN` names swapped their traffic,
and every new TAP device needed a command with operator credentials.

## Options

Only the first and the last were built.

| Design | Bridge rules, isolation, rate caps | Tag rules between local VMs | Cost |
|---|---|---|---|
| Redirect at the guest port (0.2.0, commit 4fbdbdc) | Lost. Each would have to be refused, or copied into `overlayd` | In `overlayd` | No bridge. Local frames cross `overlayd` |
| One TAP device for each network in place of the VXLAN device | Kept, but rules that name the VXLAN device stop matching | None, and no source check for each port | A new port type. Fairness, moves and counters lose their unit, the VM |
| Through the bridge, then every frame through `overlayd` | A local broadcast must be the intersection of two replications. Either it crosses the bridge twice, so limits count twice, or a rule toward the tunnel also blocks local copies | In `overlayd` | Local frames cross `overlayd` |
| Through the bridge; relays behind the VXLAN device (chosen) | Kept: each frame crosses the bridge once, between the same two ports | One bit for each pair of ports, computed by `overlayd`'s own `Policy` | The bridge's cost on each frame. A broadcast from the tunnel to k local guests makes k² clones |

The egress hook of the VXLAN device still sees the port on which the frame entered, so each VM keeps
its own relay and `overlayd` needs no new port type. A frame from `overlayd` carries its destination's
slot in `tc_index`, and the guests' egress hooks drop the other flooded copies. The mark would be the
usual field, but any `meta mark set` rule overwrites it.

The same egress hook is where an in-kernel fast path belongs: after the bridge's rules and in place of
the relay.

## Details that the design forced

- A bridge learns from every frame, so the source check is in the classifier, before the bridge.
  Otherwise a guest could draw another VM's frames to its port.
- `overlayd` also replicates a local broadcast to local relays. The relay drops a frame whose source is
  a resident of this host. The same rule drops what a migrated guest sent from its old host after the
  bridge has carried newer frames, so a move costs frames in flight and no order.
- A bridge drops a frame above the VXLAN device's MTU in silence. Sending such frames around the
  bridge would let a guest escape its filters with large frames, so the MTU is raised instead.
- A bridge passes frames for 01:80:c2:00:00:01-0f to the host's stack on the port itself, whatever they
  contain. Dropping at the bridge device alone does not stop a router advertisement with that address.
- `overlayd` keeps the maps itself. A separate agent would spare it `CAP_SYS_ADMIN`, but a host could
  then confirm a rule change that a dead agent had not applied.

## Unlisted addresses behind other hosts

The first check refused every learned address that no VM has, and then refused healthy fleets: a
bridge sends IGMP and IPv6 packets of its own. An ARP probe for the peer's underlay address would tell
the two apart, but not once that peer is adopted, and it puts frames into tenant networks. So `sync`
gives the bridges a recognizable address. For fleets that have not run it for an ageing time, a
random address that nobody answers gets a warning. An idle container can fall into that class; its own
host's `take-over` refuses it exactly.

## GRO and offloads

The VXLAN devices now stay up, so GRO merges inner TCP segments before tc sees them. 0.2.0 turned GRO
off on one device for the length of a command, which missed NICs below a bridge, bond or VLAN and any
VXLAN device that came up later. A stock peer behind a veth pair also sends unsegmented packets with
unfinished checksums. A UDP socket reports neither.

| Option | Why not |
|---|---|
| Keep GRO off on every lower device | Slows the host's own traffic, and does nothing for veth |
| Write the segment size into the VXLAN header and split in `overlayd` | Needs a guess for unfinished checksums, a UDP segmenter, and cannot know whether the IP IDs were fixed |
| Send those packets through a veth pair without offloads (chosen) | Linux splits them as a NIC would. Costs two more passes through the backlog |

On Linux 6.1 the first version ran TCP at 0.7 Mbit/s, with a wrong outer UDP checksum in 122 of 398
packets; 6.12 and 7.3 did not show it. Only a run in a virtual machine with Debian's own kernel found
that. The classifier now clears the outer checksum of a merged packet's segments.

A marker must not overtake a merged packet, so the classifier counts the packets of managed peers in
the pair, and diverts all of them while the count is not zero.

## The frames of a migration's downtime

A stopped guest leaves its frames in the TAP device's queue, which dies with QEMU. libvirt has no hook
before the stop. With 200 echoes a second, one run of the libvirt test lost 9 of 892.

| Option | Why not |
|---|---|
| Hold the frames from when the move is armed | The copy of the memory takes minutes |
| Keep copies, and replay those beyond the device's count of packets read | The count cannot be aligned exactly with the copies while traffic flows, and filters, drops and several queues shift it. A wrong guess repeats frames |
| Write one batch at a time, and wait until it is read | Needs the same count, and slows the guest for the whole migration |
| Read the queue back through QEMU's own descriptor (chosen) | Needs `CAP_SYS_PTRACE` for `pidfd_getfd`. Exact, and free until the guest has arrived elsewhere |

The descriptors are taken when the move is armed, because QEMU can exit before the new host pulls. They keep
the device alive, so they are closed a second or two after that exit.

Without vhost-net, QEMU reads one frame after the stop and discards it.

## The neighbors of a migrating guest

`test_migration.py` replaces QEMU with a hypervisor that loses nothing. One guest moves there and back with 100 rounds of
downtime, and four guests send each other a unicast frame and a broadcast in every round, about 4,000 in each flow.

| Flow | Lost before: unicast, broadcast | Cause |
|---|---|---|
| To and from a third host | 0, 0 | So the libvirt test's one echo is not lost in Overlay |
| Old host's guest to the mover | 105, 201 | The bridge filled the dead TAP device until the tables changed, and broadcasts that were read back were discarded as duplicates |
| New host's guest to the mover | 110, 201 | The pulled frames were dropped because their source is a resident |
| Mover to the old host's guest | 10, 10 | The mover was still a resident there |
| Mover to the new host's guest | 13, 13 | It was a resident before its last frames had come from the old host |

All are 0 now. The common cause was that the bridge and the engine each decided who carries a pair's frames, at
different times. Now the classifier decides once for each frame, and writes the decision into the source address of the
relay's copy. Around a move it diverts the pair's frames at the destination's port, behind the bridge's rules, and the
ordinary routes order them. The pair returns to the bridge by a compare-and-swap on a word that also counts the diverted
packets, so nothing is held. A pair that is never idle for a moment stays on the slower path.

| Option | Why not |
|---|---|
| Divert from when the move is armed | Minutes of slow local traffic, with the same two transitions |
| Let the engine replicate broadcasts during the diversion | They would pass isolated ports |
| Stamp the frame in `tc_index` at the guest's port | An ingress filter with a `flowid`, as libvirt's rate cap has, overwrites it |
| Annotate with a VLAN tag | 16 bits do not hold a slot and a count |

The test then failed 3 of 5 runs with a repeated broadcast. The new TAP device had queued the floods of the milliseconds before
the classifier was attached, so its queue is now purged when it is identified.

With eight labs at once, two runs failed the lab's verdict. In the one whose log was kept, one of the two hosts
delayed another tenant by 141 ms. The worker's read-back made two TAP ioctls, which wait for the machine-wide RTNL lock. The control
thread makes them now. That cause was found by reading, not by a trace.

The frames that were routed to the relay before the diversion are not counted, so the return assumes that no softirq takes 500 ms.

## Further addresses, gateways and shapers in a migration

Three variants of `test_migration.py`, each with two migrations and 4,000 to 5,000 frames in a flow, at a load average near 60.
All now lose nothing.

| Variant | Before | Cause | Change |
|---|---|---|---|
| Every guest also uses a further address | Up to 30 lost in a flow, and 2 reordered | Its frames had no annotation, and the bridges learned it on the wrong port | An address that one VM lists gets a sticky entry, and an index in 10 spare bits of the annotation |
| The mover is a gateway, with an unlisted address that is silent | 2,434 of 5,078 frames for that address lost | The new bridge had learned it on the VXLAN device | Learned entries for a mover's shared addresses are removed at the arrival and the departure |
| The same | 1 duplicate, after that change | The bridge delivered a flooded frame, and the tunnel's copy followed the guest | The guest's copy suppresses the tunnel's. This relies on the bridge flooding to its newer ports first |
| The same | 1 lost, in 4 of 8 later runs | A flooded frame is still diverted when the old port loses its identity, and the engine then knew no destination | It forwards such a frame by its destination address. 10 of 10 runs then passed |
| The same | 42 to 50 frames of the mover lost | The host's IPv6 stack sent on the new relay. A gateway may use any source, so that counted as its arrival, 25 ms after the move was armed | IPv6 is off on the TAP devices that `overlayd` creates |
| A 700 kbit/s shaper on the old port | 96 to 98 lost in each flow to the mover | They left the shaper after the last read-back | The first batch waits until the qdisc is empty, for up to 1 s. After that nothing more is read back, which keeps the order |

The note that an annotation has no room for a further address was wrong. What is hard is an address that can fail over: the
bridge must be able to learn it on the VXLAN device, and would do so from every diverted frame.

| Option for those | Why not |
|---|---|
| A sticky entry, or no learning on the tunnel, during the diversion | A pair that is never idle stays diverted, and would block a failover for as long |
| Deliver them around the bridge | Right for diverted frames, but a frame that was held for an arriving guest has not passed its port's rules |

Four runs of the libvirt test lost 0, 0, 1 and 1 of 955 to 1,245 echoes. An earlier run with 2 was not reproduced.

## C++ for BPF

clang 14 compiles the program with `wire/headers.h` and the host's libstdc++ headers. libbpf takes a
member function of a map's type for an unknown field, and the kernel rejects the BTF of a function with
a reference parameter, so lookups are free functions and everything is inlined.
