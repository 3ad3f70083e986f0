# Connections in a move

## Problem

Only the host of a connection's opener remembers it. After a move, the new host denies the server's packets until the VM sends. A client that only waits never does.

## Options

| Option | Verdict |
|---|---|
| Learn each connection from the VM's next packet | It remains the fallback. Alone, it lost every idle connection in `tests/rule_operation` at the first move |
| Copy the table when the move is armed, and the rest at the arrival | Not built. The second step needs the same scan and the same wait, and a table is at most 2 MiB. It would help only if the old host died within the transfer |
| Put the table into the first `TransferBatch` | Chosen. Every grant already waits for that batch, and it is already cut into chunks and repeated |

Three cases needed more:

- A new host that restarts has a new reader, and may have lost a batch that it had acknowledged. The old host sends the table to each new reader.
- The old host may allow a first fragment after that batch. The new host records the datagram of each first fragment that it pulls.
- An unmanaged sender needs no grant. Its frames were judged first and then held until the pull, so they were denied while the old host was slow. They are
  now held first.

## Moves that nothing announces

Without a hypervisor that the agent can read, a migration looks like a removal and an addition, or like a cold move. The old host then may have left the network, and
learns nothing of the new one. The new host may never have had the old one in its tables.

Treating this as a live move fails, because the old port is gone and nobody answers the pull for 4.5 s. A transfer through the controller would send up to 2 MiB through etcd.
So the controller only writes the old host into the VM's entry, from a list of the latest 2,048 removals, and the new host pulls with the same reader and writer.
Nothing waits for that pull: such a VM has been cut off since it arrived, and one more round trip is within that outage.

That first version took any VM with the same VNI and MAC address for the one that had left, so a new VM with a deleted one's addresses got its replies.

| Option | Verdict |
|---|---|
| Inherit only if both ports existed at once | Reports can arrive in either order, so that proves nothing |
| Never inherit across a removal | TCP resumes by probes, but a UDP client that only waits loses its flow in every such migration |
| Compare the hypervisor's UUID of the guest | Chosen. libvirt and Incus keep it in a migration. Without one, nothing is inherited. Proxmox reuses its numbers at once, and announces its migrations anyway |

The test then showed the same leak on one host. If a guest replaces another between two reports, the entry is never removed, and kept its table. The controller now
removes and adds it. The old table still applies from the new port's start until then.

The first fix stored the UUID only when the VM was added, and made it part of the table's identity. Its test failed in 2 of 8 runs on a loaded machine, because a port can be reported before its
domain. A UUID that becomes known later must be stored too, and must not empty the table.

## What the whole cutover showed

`iperf3 --reverse`, started under kernel VXLAN, stalled for good at the take-over. The client only acknowledges, so no packet of the opener ever came. The test's other
streams had hidden that, because their openers send. `test_download_survives_take_over` covers it.
