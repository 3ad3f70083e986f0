# What the host itself knows of a guest

## A new VM had the tags of a deleted one

A reported entry is removed only when its host's report reaches a controller. While the agent or all controllers were down, `overlayd` gave the entry,
and with it the tags from the deleted domain, to the next port with that address. A fault test found it.

| Option | Verdict |
|---|---|
| The entry names its port, by boot and ifindex | A restart of the domain or of its host would need a controller, and a move a second name |
| The entry has the domain's UUID, and `overlayd` reads libvirt's status files | Those are readable only by root, and `overlayd` would need a second reader and a watch |
| The agent marks the port with the UUID | It needs a field in the entry, and blocks a successor that has the same tags |
| **The agent marks the port with a hash of the tags** | Chosen. The mark is an alternative name, so it ends with the device and needs no controller |

The mark is checked only when a port gets its VM. Otherwise a change of a running domain's tags would cut it off until a controller answered.
A migration can give the destination's domain other tags, which would block the guest for good. So the entry follows the destination's tags once the move is armed.

A persistent TAP device outlasts its domain, and so did the mark. The mark now includes the count of the device's carrier changes, and `overlayd` records that count
in the classifier's entry of the port. A record in its memory would not have survived a handover.

**Wrong guess:** that blocking the port was enough. The test failed in about a quarter of its runs under load, because Linux announces a carrier up to a second late, and the next guest read
the frames that had been queued meanwhile. `overlayd` now empties the queue too, after the relay has stopped delivering. Before that order, 2 of 12 runs still failed. [The window itself remains](bugs/persistent-tap-keeps-tags-without-overlayd.md).

## Migrations without libvirt

The old host must consent to a move, and without libvirt it could not tell a migration from a second VM with the same address.

| Option | Verdict |
|---|---|
| Follow the first frame, as a bridge does | Any host could take an idle VM for good |
| Ask whether the old guest still reads its TAP device | Not built. It works for any QEMU, but only after the arrival, so it still loses the frames of two reports and a commit |
| QEMU's migration thread | It has a name only with `debug-threads=on`, which Incus does not set, and it ends before the guest arrives |
| **Proxmox's `lock: migrate`** | Chosen. The lock precedes the destination's QEMU and outlasts the source's |
| **The operations of Incus's API** | Chosen. The source's server runs "Migrating instance" from before the destination's QEMU starts until its own has stopped |
| Polling those operations | Not built. In a cluster, each request goes to every member that has an operation. The agent subscribes to the event stream instead |

**Wrong guess:** the first version gave each guest one role for the whole lock, from where its configuration was first seen. A second migration that began within
one poll of the first then found the host still a destination. Now a host that has the locked configuration always consents.

A probe of the old TAP device would also take a paused or descheduled guest for one that has left, so a standing false claim would succeed in the end.
A hypervisor that tells nothing therefore stays cut off until its old port has gone.

**Wrong guess:** that the destination has `backup.yaml` before the guest arrives. With shared storage Incus writes it afterwards, so the agent asks the API for the devices' names.

**Wrong guess:** that a running old port means a failed migration. `overlayd` itself keeps that device open after QEMU has exited, and an arrival that was recorded
late then became a cold move, which lost 1,170 frames in the promise check. A cancellation now needs the domain.

The formats of both platforms come from their source. The tests write those files themselves, and neither platform was run.

## Guests that have sent nothing

`take-over` refused such a port. Accepting it as it was would have been worse: a port without a VM gets no broadcast, so an idle server would never answer the ARP request that
makes it known. Flooding to unidentified ports would pass the rules, and remote hosts do not flood to a host without a VM. A placeholder address makes the port an ordinary VM.
Only `take-over` assigns one, because a port with a VM drops a frame from another address, and a new guest's first DHCP request must be held instead.

## A restore

The `apply` that ends a recovery removed every VM that the file lacked. The agents' reports could not help: they list only differences from the host's tables, and a replica
sees only its own agents. Each host's Hello now lists its VMs, and the store keeps those lists during a recovery, as it keeps armed moves. Both `overlayd` and the agent send one,
because a restarted agent has no tables.
