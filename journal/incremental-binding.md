# Binding only what has changed

## Problem

After every link event, after every table update and once a second, an adopted host dumped all links, queried every program and bound every port.
With 1,000 networks it idled at 117% of a core. Each of those calls waits for the RTNL lock, so on a busy host the control thread was blocked half of the time.
A new filter then applied late, and the bypass lapsed (`fast-path-speed.md`).

## Options

| Option | Verdict |
|---|---|
| Keep the pass over everything, with indexes and without system calls | Still copies and visits 4,000 links for each change |
| Bind one network at a time | A bridge without a VXLAN device can belong to any network whose VM has its port's address or name, and a port can move between networks |
| **Bind connected components** (`bridge/device_groups.h`) | Chosen. The binder's rules stay as they were, and get the links of one group instead of all |
| Parse each notification into the cache | Saves one query for each event, but bridge and tc notifications do not carry the whole link, so there would be two ways to update it |
| Move the binder to a thread of its own | The host acknowledges a revision only once its ports obey it, and moves and handovers call into the binder. Not built |
| **Verify on a thread that only reads** | Chosen. The control thread gives it the expected state, so it needs no state of its own |

A group remembers its members. The search for the next groups starts from all of them, which covers every relation that has just ended without a record of old masters or names.

Linux announces a lost carrier up to a second late, and the old dump had hidden that. A guest's next port would have waited for it, so a changed port has all ports of its bridge read again.

## What else grew with the host

Most of these showed only in a profile or a trace after the binder was fixed.

| Cost | Now |
|---|---|
| Three ioctls for each relay, each second and after each link event | Only for a relay whose link has changed |
| A dump of all forwarding entries for each new port | A dump of one port's entries |
| A dump of all qdiscs for each queue change and each pass | None, unless the root qdisc can be a shaper or a device has foreign filters |
| `getifaddrs` after any link event, for the uplink's ARP settings | Not for the events of tenants' devices |
| All nftables elements rewritten for each new port | The difference |
| Two system calls for each entry of a BPF map | One for 256 entries |

## Results

`tests/adopt/measure_many_networks.py` with 100 networks, on 3 CPUs of a machine whose load average was 70 to 200. Each figure is from one run, and the changes were not measured one by one.

| | 71819d3a | Now |
|---|---|---|
| Idle, % of a core | 3.5 | 0.8 |
| A new port's first frame, median and worst of 10, ms | 389; 1,057 | 10; 18 |
| CPU for a new port, ms | 116 | 15 |
| CPU for a remote `vm add`, ms | 15 | 5 |

A new port needs the RTNL lock, so its delay follows the other holders. In a run with 30 networks beside other tests, the median was 52 ms and the worst 220 ms.

With 1,000 networks, on an idle machine at 3ed9c438, one run idled at 2.1% instead of 117%. A new port took 96 ms at the median, 153 ms at worst and 56 ms of CPU, and a remote `vm add` 14 ms of CPU.
Both goals are missed, and a change still costs about three times what it does with 100 networks. That run has no profile, so the costs under "Still in the way" are found by reading.
Since then the verification no longer reads the links that are up, which were about a quarter of the idle samples with 30 networks.

That `take-over` took 123 s with 7 s of CPU, close to the 120 s that its request to `overlayd` was allowed. The limit is now 15 minutes. An RCU grace period takes 30 ms on that machine, which is the likely cause.

## The hand-back is as slow as before

It takes 0.25 to 0.45 s for each network. A trace shows 98% of that in `bpf()`: `BPF_PROG_DETACH` on a tcx hook waits for an RCU grace period, 33 ms here, while it holds the RTNL lock.
A network with one guest has seven programs, and threads cannot overlap the waits. Replacing each program with an empty one would be fast, but would leave those on the host.
The kernel has the traffic before this begins, so the fix was to the timeout: the controller now allows 0.5 s for each VM.

## Still in the way

- The control thread waits for the RTNL lock while it binds a real change, and while it creates a relay. The admin socket waits with it, and the bypass lapses if that takes over 0.25 s.
  A thread that reads the filter notifications and ends the bypass of single ports would remove the lapse.
- A change of a port's VM still rebuilds the workers' directory of all slots, and every pass walks the slots and the groups' states in memory.
- Each second the control thread still parses `adoption.json`, which has every bridge's name, and walks all links and ports in memory. A table update walks all ports and VMs.
- The device keeper saves the whole nftables table after each change of it.
- With FRR's single VXLAN device, all networks share one bridge, and so one group.
