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

A persistent TAP device that the next domain reuses while the agent is down keeps its mark. libvirt does that only with `managed='no'`.

## Migrations without libvirt

The old host must consent to a move, and without libvirt it could not tell a migration from a second VM with the same address.

| Option | Verdict |
|---|---|
| Follow the first frame, as a bridge does | Any host could take an idle VM for good |
| Ask whether the old guest still reads its TAP device | Not built. It works for any QEMU, but only after the arrival, so it still loses the frames of two reports and a commit |
| QEMU's migration thread | It has a name only with `debug-threads=on`, which Incus does not set, and it ends before the guest arrives |
| **Proxmox's `lock: migrate`** | Chosen. The lock precedes the destination's QEMU and outlasts the source's |
| The operations of Incus's API | Not built. No file shows them, so the agent would need a client of its event stream |

**Wrong guess:** the first version gave each guest one role for the whole lock, from where its configuration was first seen. A second migration that began within
one poll of the first then found the host still a destination. Now a host that has the locked configuration always consents.

The formats of both platforms come from their source. The tests write those files themselves, and neither platform was run.

## Guests that have sent nothing

`take-over` refused such a port. Accepting it as it was would have been worse: a port without a VM gets no broadcast, so an idle server would never answer the ARP request that
makes it known. Flooding to unidentified ports would pass the rules, and remote hosts do not flood to a host without a VM. A placeholder address makes the port an ordinary VM.
Only `take-over` assigns one, because a port with a VM drops a frame from another address, and a new guest's first DHCP request must be held instead.

## A restore

The `apply` that ends a recovery removed every VM that the file lacked. The agents' reports could not help: they list only differences from the host's tables, and a replica
sees only its own agents. Each host's Hello now lists its VMs, and the store keeps those lists during a recovery, as it keeps armed moves. Both `overlayd` and the agent send one,
because a restarted agent has no tables.
