# The documented limits of release 0.3.0

Each limit that lets a frame be lost, repeated, reordered, misdelivered or dropped without its signal counts as a bug. A name in the
table is a file in [bugs/](bugs) and, with few exceptions, a script in `tests/regression`. An open one has an expected-failure test unless the row says otherwise.

| | Limit | State | Records |
|---|---|---|---|
| 1 | Frames are neither authenticated nor encrypted | Threat model | |
| 2 | A host on a restored disk forwards from old tables | Fixed toward current peers, and toward unmanaged ones unless the disk is an image | `k9-restored-disk-reused-vni`, `restored-disk-reaches-unmanaged-peer` |
| 3 | A removed host keeps forwarding, no single certificate can be revoked, and the control key is shared | Threat model | |
| 4 | The group `overlay` can open any unused port socket | Threat model. Accidents with a reused name are fixed | `reused-name-joins-other-network` |
| 5 | No tag rules on an unmanaged host, or while an adopted host's `overlayd` is down | An unmanaged host runs nothing that could enforce them. The rest is fixed, except for two moved ports and the moment after a firewall flush | `guests-before-tables`, `known-k11-new-port-hears-floods`, `two-moved-ports-pass-flood`, `flush-precedes-restoration` |
| 6 | A packet outlives 2 s and also a reboot, a hand-back or its lease; clocks drift by 1% | Open. A silent holder's lease can end only by a clock, so some drift defeats every margin; that has no test | `late-frame-repeated-after-reboot`, `k7-late-frame-repeated-after-hand-back` |
| 7 | A pair whose needed format is filtered loses every frame | The rollback check is fixed. Preflight's sample costs no frame: a pair falls back at `switched`, and `contracted` tests all pairs. A port that is closed after `finalize` is a partition, as VXLAN may be gone | `rollback-cuts-off-idle-pair` |
| 8 | A return to kernel VXLAN needs the operator to enable the gate | Open. Enabling the gate at installation was tried and undone | `gate-needs-enabling` |
| 9 | The underlay must be IPv4, translate no ports and pass the lanes' source ports | A requirement. Hosts that cannot exchange packets are not connected, and `status` names the pair | |
| 10 | An unmanaged host's flows are reordered when their source port changes, and suffer in a move | No fix exists for its own kernel's ports. Lanes toward it keep theirs. Moves are fixed, except for a late `sync` or a slower path | `kernel-changes-source-port`, `k8-unmanaged-receiver-move-reorder`, `k8-unmanaged-sender-move-loss`, [fences.md](fences.md#unmanaged-peers) |
| 11 | An owner change keeps order only if path delays differ by under 4 ms | Fixed by a measurement | `known-k15-path-delay-spread`, `k15-slow-path-drops-probes` |
| 12 | Order needs FIFO paths, one DSCP class, one run of the guest, and a fragment within 64 datagrams of the first | The last is open for unfinished datagrams. Sequence numbers undo the underlay's reordering between current hosts. Priority queues exist to let one class overtake another. A guest's next run continues no flow | `unfinished-fragments-reordered`, `long-route-change-repeats-frames` |
| 13 | A host without a valid state file waits, and an early change hides a restore | The second is fixed. Without tables a host cannot tell networks apart | `change-hides-restore`, `export-without-hosts-prints-backup` |
| 14 | A restarted host accepts only its build's formats, and waits for a witness or a controller | The start gate covers the first. Without the wait it would have limit 2 | [daemon-witnesses.md](daemon-witnesses.md) |
| 15 | Behind a VXLAN device with `dev`, oversize frames vanish | They get their signal. IPv4 without DF is not fragmented, which is open | `known-k10-dev-oversize`, `dev-oversize-multicast`, `dev-oversize-fragmentable` |
| 16 | Some frames get only an event, which a restart or a full queue loses | Events survive a stop, and `lost` counts the rest. RFC 1122 and RFC 4443 forbid ICMP for most of those frames, and memory is finite | `k12-restart-drops-queued-events`, `event-flood-loses-signals`, `small-buffer-gets-no-event` |
| 17 | No signal on a path below 1,200 bytes, on a narrow path to an unmanaged host, or for a frame over 64 KiB | The first is fixed down to 576 bytes. The second is fixed if the router sends ICMP. The third is no valid packet | `k13-path-below-1200`, `unmanaged-path-below-configured-mtu`, `unmanaged-path-without-icmp` |
| 18 | IPv4 without DF is fragmented, a signal is late or lost in a crash, and `omit_tags_to_fit` omits tags | The crash is fixed. Fragments and untagged frames are delivered | `k12-too-big-signals`, `falling-mtu-loses-fragmentable` |
| 19 | Loss behind an MTU search at a round trip near 2 s | Fixed | `k4-long-round-trip-mtu` |
| 20 | With 15 tags, 1,500 bytes do not fit an underlay of 1,600 | Arithmetic. The frame gets its signal | |
| 21 | An adoption loses frames before Linux 6.6 or if both its processes are killed, and can hold them for 2.4 s | Fixed from Linux 5.16, and while `overlayd` runs. The hold is open | `k26-clsact-adoption-loss`, `killed-commands-without-daemon`, `adoption-behind-filter-holds-frames` |
| 22 | A move loses a `tap` port's downtime, and some frames of an adopted VM. A dead old host stalls it | See below. A slow host cannot be told from a dead one before a timeout | `k3-tap-move-downtime` |
| 23 | An unmanaged host before its next `sync`, or a sender that missed a forced move, loses frames | Fixed, see [the agent](agent.md) | `k8-unmanaged-sender-move-loss`, `k1-forced-move-missed`, `late-sync-loses-broadcasts`, `relay-ends-at-restart` |
| 24 | Waiting frames are dropped after 6 s or 16 MiB, or after 1 s in an uplink. A fast flow's frames are not sent again | Memory is finite. The stopped link and the fast flow are fixed. ARP toward an unmanaged host is open on the UDP uplink. Release 0.2.0 cannot fence a path | `k26-stopped-link-loss`, `k26-dead-path-above-copy-limit`, `unmanaged-peer-outage-loses-frames` |
| 25 | An overloaded worker drops every tenant's packets, and epochs and stacked faults delay frames | Partly fixed | `k14-uplink-overflow-drops-other-tenant`, `arrival-epoch-delays-other-worker`, `stacked-faults-delay-frames` |
| 26 | Exempt hosts keep VXLAN, and their frames have no tags | The purpose of an exemption. Receivers use the inventory's tags | `k18-previous-release-sender-tags` |
| 27 | Few runs at scale, and an adopted VM is slower | Limits of the evidence and of speed | [scale.md](scale.md) |

## An adopted VM's migration

| Loss | State |
|---|---|
| One frame without vhost-net | QEMU reads and discards it, and Linux does not say which frame that was ([adoption-bridges.md](adoption-bridges.md)). Open: `migration-loses-frame-without-vhost` |
| A gateway's unlisted addresses | Fixed: `migration-drops-unlisted-source` |
| The queue of a shaper on the old or the new port | Fixed for `tbf` and `htb`: `known-k2-migration-shaper`, `k2-migration-new-port-shaper`. Open for others: `migration-loses-hfsc-backlog` |
| Over 32,767 frames during a change of `txqueuelen` | Memory is finite. See also `stopped-control-thread-loses-shaped-frames` |
