# The structure after release 0.4.0

The design review of 0.4.0 (90cc6a2) asked for state machines without I/O, one mechanism for each job, and classes that do not share one mutable `Context`.
This page says how far the source has come.

## Lines of `src/`

Counted with `git grep -c '' COMMIT -- src`, so with comments and blank lines.

| Directory | 90cc6a2 | 292ff587 | a1941efb |
|---|---:|---:|---:|
| `adopt` | 3,555 | 6,111 | 6,682 |
| `bridge` | 6,040 | 14,502 | 14,812 |
| `common` | 1,238 | 1,505 | 1,505 |
| `controller` | 10,015 | 14,111 | 14,262 |
| `ctl` | 2,007 | 2,708 | 2,708 |
| `daemon` | 11,707 | 14,811 | 15,056 |
| `datapath` | 18,892 | 25,897 | 26,744 |
| `inventory` | 2,234 | 3,960 | 3,967 |
| `io` | 11,397 | 16,742 | 17,015 |
| `policy` | 0 | 1,948 | 2,161 |
| `protocol` | 9,528 | 10,919 | 10,956 |
| `schema` | 1,247 | 2,035 | 2,039 |
| `store` | 1,208 | 1,191 | 1,191 |
| `wire` | 2,264 | 3,288 | 3,336 |
| Total | 81,332 | 119,728 | 122,434 |

The source has grown by half. The review expected 3,200 removable lines, and the fast path, stateful rules, discovery and offloads have added far more.
The changes on this page added lines too: a state machine with an interface is longer than the same conditions inside `Daemon` or `Replica`.

## Mechanisms that are gone

| Gone | Replaced by |
|---|---|
| The resend log with its hashes, the header log with its digests, and the search for lost small frames by sums of hashes | [Counts](path-counts.md), one ring of sent packets, `DeliveryTracker` and `SizeLosses` |
| `ReorderBuffer`, and a number in every frame | [Loss repair on request](loss-repair.md): `RepairSender` and `RepairReceiver` |
| The format fence, the legacy witness request, alias suspension and the previous classifier | Nothing. They served [releases 0.2.0 and 0.3.0](earlier-releases.md) |
| Three start timers and three fields of `Daemon`, and the simulation's own start rules | `StartSequence` |
| Eight fields of `Replica` | `RestoreSequence` |
| Four private libnl callbacks, five copies of the search for a nested attribute, and one hand-built nftables transaction | `io/netlink.h` and `nftables::Batch` |

## The start sequence

`StartCheck`, which asks the peers, was already shared. The conditions around it were not. The simulation's copy lacked the timeout for a controller, the witness check after a crash,
and the rule that a rebooted host with an unmanaged peer waits for a controller. It could therefore start a host that `overlayd` would have kept waiting.

The phase is computed from the conditions, and not stored. They are independent and can fail again: a controller can call the host unknown, and new tables can name more lease holders.

By default a simulated host's first connection fails at once, which ends the wait for a controller as it does in `overlayd`. That keeps the schedules of the pinned seeds: 27 of 28 had the same trace before and after.
Seed 87014396 changed, because it rebooted a host beside an unmanaged peer. `--await-controller` runs the timeout, and `simulation_starts` passes 300 seeds with it.

The simulation still has no kept sockets, and no objection after a host is live. `ProvisionalTables` and one timer of `Daemon` handle that objection, and only system tests run them.

## The restore

The fleet simulation does not run `RestoreSequence`. Its controller is a `Rollout` and a set of tables, with no store, inventory or second replica to restore.
`restore_sequence_test.cc` runs the class on a log in memory instead. Over 500 seeds of edits, outages, restarts and a restore, it requires that exactly the lost revisions are found.
It has one replica, so the heartbeats by which replicas vouch for a store are left to the system tests.

Six faults were planted, three in each sequence. The unit tests found each.

## Mechanisms that remain

| Goal | State | Why |
|---|---|---|
| One mechanism holds frames for a query | Not met: `GatewaySources`, `UnmanagedSenders`, `FencedFrames` and `UnknownSources`. `StaleEntryRelay` no longer holds any | The first two keep admitted frames, and share `HoldQueue` and `MoveTimer`. The others keep whole packets, to receive them again. `FencedFrames` also carries them through a handover, and expires them by the time up to which the uplink has been read. One class for those two is possible, and was not attempted |
| One mechanism verifies table revisions | In part. `RevisionVerifier` sends and answers all witness messages, for `WitnessCheck`, `WitnessWatch` and `RevisionCheck` | They ask before a start, on provisional tables, and on demand. The last two can run at the same time, so one phase enum does not fit them |
| One layer speaks netlink and nftables | Met for sockets and nftables commands, except that `ipsec_policies.cc` uses libnl directly, to detect a kernel without XFRM | `table_backup`, `fragment_masks`, `bridge_port_filter`, `link_table`, `fast_path/routes`, `fast_path/transmit_queues` and one query in `bridge/netlink` still call libnl to send. That is unfinished work |
| One reader of links | Not met: `io::LinkTable` and `bridge::LinkCache` | The first applies notifications, and has few attributes. The second reads each changed device again, with all the attributes that a take-over checks |
| `TableBackup` and `PersistentIsolation` | Both remain | Each keeps an owned copy of tables through `nft flush ruleset`. The first copies what another process wrote, and the second computes its rules from the devices |
| `SenderLimits`, `DeliveryScheduler` and `PortScheduler` | All remain | They share different resources: a worker's receive queue, its time for deliveries, and its time for reading ports |
| Hashes and reserved-bit numbers in `compat` | Remain | Peers of release 0.4.0 need them |

`duplicates` finds 227 pairs in `src/`, of which 225 agree only in shape. The longest are lists of fields in `.proto` files.

## `Context`

`EngineTime` is now a type of its own. `DeliveryScheduler`, `FanOutMeter`, `GuestInput`, `SenderLimits`, `RevisionVerifier`, `GatewaySources`, `UnknownSources`, `HeldFrameCodec` and the peer reports
take it, the counters, the configuration or the hold pool, as they need them. 21 headers still name `Context&`, against 24 at 90cc6a2 and 29 at 292ff587.

| Still takes `Context` | Why |
|---|---|
| `Peer`, `Tables`, `ControlHandler`, `Transmitter`, `LocalPorts`, `Moves`, `MoveContext` | They use many members, or build classes that do |
| `Backlog`, `FencedFrames`, `FenceHandler`, `RepairReceiver`, `RepairSender`, `inbound_frames`, `inbound_snapshots` | They communicate through members such as `release_quota`, `uplink_read_until` and `is_overtaken`. Each of those needs an owner first |
| `EchoHandler`, `LeaseReleases`, `ReceivePublisher`, `KernelSender` | Each would need five or more parameters in its place |
| `PuntTracker`, `RuleEnforcer`, `moved_connections` | Not done. The first two need only the time, the configuration and the counters |
