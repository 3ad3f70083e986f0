# Deciding from the hosts' present reports

## The problem

Independent model testers found 17 ways in which a running guest got no network for good. Most had one cause: the controller knew a few histories of a port, and dropped or refused every other.
A leaving port could not add a VM, a move's previous host could not claim it, only a frame could end a move, and the first report of an address won.

## What decides now

`plan_port_step` is a function of one port and of its VM's entry. The entry has what the VM's own host reports, also during a move, because the two hosts may use different replicas.
A port that calls for nothing now, but may after another host's report or loss, stays pending. A report has three more facts: whether the address is chosen, whether the port awaits a migrating guest,
and whether its guest has sent while another host had the VM. The agent also repeats a pending report at each check, so no lost one lasts.

## A move without a frame

| Option | Verdict |
|---|---|
| A cold move once the old port has gone | Not built. A late cold move has lost 1,170 frames before: see [port marks](port-marks.md) |
| A timeout for armed moves | Not built. Copying a guest's memory has no bound |
| **Record the arrival once the old port has gone and the new one no longer awaits its guest** | Chosen. It is the step that a frame causes, so the new host still pulls the old one's frames |

## A standby router

| Option | Verdict |
|---|---|
| Refuse the take-over | A cloud can create such a router afterwards |
| An entry with several hosts, between which the senders learn | Not built. It needs a new kind of entry in the datapath and in BPF, and 0.5.0 would not know it |
| **The VM goes to the last sender, by a cold move** | Chosen. Every release understands the result |

Following frames alone would not do. A port without a VM gets no broadcast, so an idle active router would never answer the ARP request that makes it the last sender. Each standby port therefore has a placeholder.

The agent polls `/proc/net/dev` every 50 ms while it has such a port. The bridge's entry is sticky on an adopted host, and the classifier's claim has no count, so only the port's counter works on both kinds of host.

**Costs:** A failover takes a poll, a report and a commit, where a bridge needs one frame, and loses the frames of that time. Two guests that both keep sending cause two cold moves a second, and each loses frames.
A guest can take a chosen address from a guest of another host, as under kernel VXLAN. It gets only the default tags, and no connections. Each standby port and each silent port is one more VM in the inventory.

## Tags

An entry keeps its domain's tags even if its network ignores them, so an edit of the network computes the new tags without any agent. A change of such ignored metadata now costs a commit.

## What stays

A host that is cut off from the controllers for 15 s loses a VM to a running guest with the same assigned address. Nothing that a controller can see tells that host from a dead one, whose VMs must restart.

With a declared inventory, no host reports, so only `vm move` tells the controller of a migration.
