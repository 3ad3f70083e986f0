# A reboot on a restored disk

## Problem

The promise check's F10: h1's disk is saved, a VNI and a TAP name go to other tenants, and h1 reboots on
the saved disk with every controller down. Release 0.1.0 then passed 10 of 10 pings between two networks
(`tests/daemon/test_restored_disk.py`). A host that reboots on a current disk must still forward.

The two boots are identical on the host, so the evidence has to come from outside it. The leak needs no
peer and no VNI reuse: two local ports that once shared a network are enough.

## Options

All but the last were rejected on paper.

| Option | Outcome |
|---|---|
| Always wait for a controller after a reboot | A power loss that also takes the controllers stops the fleet until they return. |
| Bind the state file to its inode and birth time | Detects `tar` and `rsync`, and would pass the lab, but not a block-level restore. |
| Bind a port to its VM's identity | A TAP device or a socket shows only the MAC address, and tenants share those. |
| Never give a host a port name or a VNI twice | Complete for P2, nothing for P6. Names like `vnet0` are reused daily, and VNI reuse is a feature. |
| Peers refuse the leases of an outdated host | Misses local delivery and stock peers, and would cut off a live host that only lags. |
| A revision in each network, checked by its members | No extra messages, but a network on one host has no other member. |
| A revision in each host record, checked by all peers | With a network that spans the fleet, every change would reach and be saved by every host. |
| Four witnesses for each host | Chosen. The revision is exact, and a change reaches at most five times as many hosts. |

## Decisions

- Silence is no confirmation. A host without an answer has almost certainly no peer to forward to, so
  waiting costs its local and stock traffic. The exception is a fleet with one managed host, which now needs
  a controller after a reboot, or the runbook's override.
- A host that missed a change while it was off is treated like a restored one. Its ports may have been
  reassigned just the same.
- One refusal outweighs any number of confirmations, and a confirmation waits 300 ms for the other
  witnesses, because a rack may be restored as a whole. The ring hashes addresses for the same reason.
- The question is a marker and not a new message, since release 0.1.0 drops unknown types and a mixed fleet
  could not have started. The witnesses are listed as hosts for the same reason.
- Nothing is saved before the confirmation. A controller with a restored store sends an assignment without
  tables, and that save would have made the backup this boot's trusted copy.

What remains needs several faults at once: the disk is restored, no controller answers, and each witness is
silent or outdated too, with at least one outdated. Closing it needs a quorum of witnesses before an edit
is acknowledged, which would let dead hosts block edits.

## Cost

Five hosts on loopback, controllers refusing connections, a shared 32-vCPU VM at load average 50, five
reboots each. Start until ready took 49 to 63 ms with all witnesses up, and 340 to 347 ms with one dead.
