# Independent review of the checkers and of changed tests

The question was whether `lab/rule`, `lab/check` and the simulation's checkers are at least as strict as
those of 0.2.0 (commit 4fbdbdc), and whether they follow the one rule. The reviewer wrote none of them.

## Method

Both versions were read side by side. Each suspicion became an input for `SimulatedRun` in `tests/check`:
a fault log, and a stream of 100 frames/s with chosen losses or delays. The same source was compiled
against 4fbdbdc and against e311fb1. The simulation shares the rule, so its own adapters were only read.

## Findings at e311fb1

The old checker failed these, and the new one excused them:

| | Input | Excused | Cause |
|---|---|---|---|
| 1 | A path's MTU falls and no signal comes, while the *receiving* guest stalls for 3.5 s | 40 signals | The receiver counted as a reader of the signal |
| 2 | The same with a 2 s pause of the receiving host | 40 signals | The allowance and the recovery time counted toward the 4.9 s timeout |
| 3 | Frames vanish in a move's old host, beside five 10 ms partitions of two other hosts, 0.9 s apart | 50 frames | Gaps under 1 s counted as outage, and any fault of the way counted |
| 4 | Frames cross, the sender crashes, and the receiver moves 3 s later | 2 frames | The same |
| 5 | Frames vanish for 1.5 s of a 2 s handover command, and the host then crashes | 150 frames | The whole command stopped the clock |
| 6 | Some paths are delayed by 100 ms, and every frame vanishes for 4 s | 400 frames | Nothing had to overtake them, and the path could stay in use |

These passed although the rule does not excuse them. The old checker had no P7:

| | Input | Cause |
|---|---|---|
| 7 | Every frame takes 1 s between hosts of different builds, with no fault | Such a pair had a dead path for the whole run |
| 8 | 50 frames vanish in a guest's 0.5 s stall, while another host is isolated | Any fault that dropped ARP filled every host's queue |
| 9 | The same, while another tenant's guest stalls under 5,000 frames/s | A host had one queue for all tenants |
| 10 | Frames wait 9 s while any share of control packets is lost | The lab took every control loss for an outage |
| 11 | Frames take 2 s after one thread of the machine waited 1 s | The room for scheduling had no limit |

Order, duplication and misdelivery have no excuse left, where the old simulation had two for stale
tables. No counter or move state of the product excuses a frame. The simulation still *fails* a seed on
four drop counters.

The room for scheduling cannot hide a long stall of a steady stream: in input 11, the 175 frames sent
over 100 ms after the wait were late. It does hide a stall of up to six times the longest wait, and a
wait that the product's own threads cause counts too. On a machine at load average 50 the room was up
to 300 ms, so a pass there says little about P7's 10 ms. The simulation's verdict is exact.

Wrong guesses: that a sender's crash during a move would excuse frames in the old host (they were
already due), and that a slow adoption would turn a 10 ms partition into a timeout for more frames than
before (23, against 27).

## After the fixes

The inputs were run again at 923bf60 and at 631e020. The first fix excused 240 frames lost between a 100 ms
adoption and a crash 3 s later, and left input 6 excused between different builds. The second closed
both. At 631e020, inputs 1 to 9 fail as they should. Input 10 still passes above 10% loss, where the
fault counts as an outage, and a frame that needs over 1 s of room makes the run void.

These remain more lenient than 0.2.0's checker or than the rule:

| | Limit |
|---|---|
| Frames on a path that later packets overtake may be lost | Beside a second fault, or in the first 2 s of a 500 ms delay: 200 of 800 frames in that input |
| A new host's crash excuses frames last seen in the old host | From the guest's arrival, because the transfer is not observed |
| The room for scheduling is tripled beside a small MTU | For 3 s after a change. It was raised after `demo.toml` failed on a loaded machine |
| Geneve from a host that no recorded command switched | Until the next status, at most 2.25 s |
| Recovery after a fault on the frame's own way, and another build on the peer | 1 s, and 100 ms. The rule has neither |

## Changed tests

No scenario of 0.2.0 was changed. `git diff 4fbdbdc -- tests` was read for every modified or deleted test,
except the bodies of the replaced move tests.

| Change | Judgment |
|---|---|
| The new GRO test of adoption dropped its check of zero reordered segments | Restored. veth queues a packet on the sending CPU, so the test's own links were not FIFO. With RPS to one CPU on them, 48 runs of two 20 MB transfers had none. Without RPS, 2 of 20 transfers had some. Between two stock hosts, 3 of 16 transfers had one segment out of order even with RPS, for no established cause |
| `bench/compare`'s test no longer ran `udp-1-peer` and `tcp-stream` | Restored |
| A flow of 50 frames/s may cost 1,002 control packets in 20 s, where the limit was 82 | Looser, and the price of leaving a dead path within 200 ms |
| A path's measured MTU may survive one lost round | Looser, and intended |
| The simulation's size checker accepts a refusal for any source port in use | Looser, because lanes change ports. A refusal beside a wider path now fails |
| The test of finding a full-size path sends for 400 ms instead of 200 | Looser, because background probes are slower |
| Tests of dead paths first send enough for the lanes to spread | As strict for a busy pair. A sparse pair has one path |
| No safeguard test makes "P1 late resumption" fire | That check is no longer shown to be able to fail |
| The lab's control loss excuses 3 more frames before a crash | Looser by the scheduling room |
| The others | As strict, stricter, or they follow a deleted mechanism |

## Found by following the README

`rollout plan` delayed tenant frames by up to 590 ms on 8 hosts (0.2.0: 400 ms). The same run had 13 ms
with `status` in its place, and 28 ms with `--lanes 1`, all on a loaded machine. No scenario had run a
preflight under P7. [preflight.md](preflight.md#pacing-within-a-host) has the fix.

## Second review of changed tests, at 9f9aca5

These changes came after the first review, or fell under its "The others". The reviewer wrote none of
them. The diffs were read, and only the last row was checked by running it. The move tests' bodies, the
simulation's start rules and the lanes' `path_mtu_test` and `drain_test` were not read again.

| Change | Judgment |
|---|---|
| tshark selects control packets by VNI, and requires that no packet has the O bit | As strict. It follows the wire format |
| The Open vSwitch tests turn IPv6 off in the guests and on their added devices | As strict as 0.2.0. In these two tests the host stack check can no longer see an IPv6 leak from a guest |
| The restored disk test removes the TAP device's owner mark | As strict. No assertion changed, and without the second removal the mark could hide a failed witness check |
| `MoveTest.WorkerDoesNotBlockOnAnotherThatHasStopped` | Only added. caa3db0 changes no test |
| `endurance.toml`: 100,000 unicast and 100,000 broadcast frames/s with 12 more TAP ports, for 200,000 and 20,000 | Not equivalent, and changed after failing runs. The receiver has far more work, but the unicast rate is halved and the total falls by 9%. A pass says nothing about the earlier workload, which no test runs now |
| `mixed-releases.toml` has no background broadcasts on the network with the TAP port | Looser than its first, failing version, because 0.2.0 does leak them. Other networks keep theirs. The scenario does not check that a TAP port is isolated from broadcasts after a handover from 0.2.0 |
| `broadcast-storm.toml`, against its reproduction | Stricter for the quiet streams: a stage change, a handover and a 1 s delay limit. The storm's own frames are excused, and the run ends 1 s after the storm instead of 21 s |
| The lab waits up to 3 s for the hosts to rejoin after restoring etcd | Looser in timing, as the runbook's step requires. No check changed |
| Finalize is refused with an absent host. A witness without a list must not confirm | Stricter |
| The start gate's test is split by the holder's state | As strict for a dead holder, except that its 5 s now include starting the hosts. The paused holder is observed for 1.5 s. That the port stays unbound during the wait is no longer asserted |
| `start_gate_test`'s failed writes moved to `record_file_test` | As strict. Its fence cases now cover only the previous release's file, and the one for an earlier boot is gone from this file |
| A format's 5.1 s close is tested with a silent holder. The hold timeout is 6 s | As strict. Both follow the product |
| A tenant's tunnel packet must leave as many lease replies as requests, instead of one | Slightly looser: additional whole exchanges pass |
| The oversize limits in `offload_test` and `vhost_fault_test` | They follow the product, which now signals such frames |
| The safeguards `arrival-order` and `fence-record` expect other failures | Each still shows that its safeguard is needed, but no longer that it is needed for order |
| The dashboard test | Stricter, except that the zoomed cell may be any of 10 × 10 hosts |
| `large_fleet.py` caps VMs at 240,000 and the spanning network at 1,000 hosts | The same up to 1,000 hosts. A lighter workload above, so those figures are not comparable with earlier ones |
| The repeated move's mock also withholds its saved revision | As strict |
| The fabric's `format_switch` event follows the flow hash, and a full ring is retried sooner | No assertion changed |
| An exempt host leaves the lab's barrier checks | Only for the new record. Other hosts are checked as before |
| `kill_at = "prepared"` was suspected to hit a netlink request | As strict in `upgrade.toml`, its only user: strace showed the kill at the second message on the handover socket |

`test_move_follows_the_reports_of_its_new_host` read the new host's table as soon as the old host's had
changed, and failed 1 of 88 runs. It now waits until every host has that revision, with the same
assertion, and passed 112 of 112.

A rollback below `switched` still does not check that VXLAN passes. The contract gate's markers test only
the new format, and a full probe waits up to 20 s for a hung host and repeats every silent pair.

## Third review, from fd047c4

Each change was read before or soon after it was merged, by a reviewer who did not write it.

| Change | Judgment |
|---|---|
| A suspicion of a frame that the rules deny is judged by the loss rule | Agreed. Such a frame has no copy, so every suspicion of it failed, also after a real loss |
| A broadcast's signal may wait for a stalled sender if no packet went to that copy's host | Agreed. It was "to any host", and unicast is unchanged |
| A packet older than `max_packet_lifetime` may be in a socket that a handover closes | Agreed. Leases may assume that lifetime, and the same packet was excused a millisecond later |
| The fabric reads a host's whole ring in each iteration | Agreed. It removes a queue of the environment that no record showed |
| The dashboard's unconfirmed host withholds its confirmation, and both ends of a doubtful pair are retested | As strict. They follow the check before a rollback |
| `transfer_test` follows the new transfer | As strict. A rebooted reader now gets more |
| `move-dead-path.toml` and `random-builds.toml` tested nothing with seed 4 | Each keeps its steps and gains one that every seed exercises. The first dead path may now match no packet |
| `mixed-releases.toml` had lost its TAP broadcasts | Restored in both directions, from the handover of that host on. 0.2.0's leak cannot be fixed |
| The stock host's TCP test had one segment out of order in 1 of 12 runs | Same assertion. Its guest's veth pair is now FIFO and its kernel keeps the source port. The cause is inferred: captures show no change of port by `overlayd`, and 1 M segments on another machine had none either way |
| A simulated host on a restored disk waits for a controller if a running witness is as outdated as it is | Made by the reviewer, at the request of the author of the moves. The protocol's stated assumption excludes that witness, and no answer can reveal it. The disk is still rolled back, and 0.5% of the starts by witnesses change. In the 5 of 4,000 directed seeds that it ends, the fleet had no other witness. An outdated witness beside a current one is left to `witness_test` |
| A signal may be lost if its guest is stalled when its host is killed, also over 2 s after the frame was taken | Agreed. The crash destroys it where it was last seen, and the rule still bounds its due time |
| The handover tests configure `underlay_mtu` | As strict. Netlink calls would shift the system calls at which they inject faults |
| A shipped scenario need not be named in `lab.md` | The list is gone, and the page points to the descriptions, which the test still requires |
| A fault that starts over 4.9 s after a moving VM's frame reached its host may excuse its loss, if the frame was not yet due | Made by the reviewer, for two seeds of the moves' author. The rule looked only that far ahead, although the same frame would not have been late |
| A refusal may have either format's limit between two changes of a pair's port filters | Agreed. The neighboring frames do not prove the format then. One change stays strict |
| The room for scheduling is no longer tripled beside a small MTU | Restored. 11 runs of `demo.toml`, 6 of them on two cores, and 5 of `size-faults.toml` were judged both ways at load average 40. All passed without it, and used at most 36 ms |
| The same for a disk restored to a time when the host was unmanaged | Made by the reviewer. Such tables name no witness, so the assumption leaves only a controller |
| A frame over 2 s old may follow newer ones that all arrived before its guest's host lost power | Agreed, and the only exception to order: a real guest would have died. Two parts of one frame get no exception |
| A frame that a path dropped for its size, and that is then delivered, has a signal's allowance | Agreed. Its signal would have been on time |
| A receiver's stall delays a signal if the frame waited for that guest and then followed its move | Agreed. No signal was due while the guest was local |
| The sender's crash excuses a fenced frame that was not yet due | Agreed. The sender had the only copy |
| Recovery times of 400, 750 and 150 ms, for 1,000, 1,000 and 250 | Stricter. The checker's tests moved with them |
| A frame that would time out in an MTU search gets a suspected event, not ICMP | As strict. It follows the product, whose lower bound could refuse a frame that fits |
| The wide move test counted only the bystanders' packets | Looser, and merged without a review. The bound for the move's own hosts is back |
| Rings of 4,096 entries and prefaulted queues in the largest scenarios | Agreed. They are the lab's capacity. Workload, limits and checkers are unchanged |
| The libvirt test's guest has 8 KiB more memory | As strict. It avoids a bug of QEMU 7.2 |
| The inventory test waits for its witness | Same assertions. The failure that prompted it was a real bug, which the wait still shows |
| The drops of two separate black holes are two series | Agreed. Each has its own time to be noticed, and one continuous black hole stays one series |
| An unobserved frame follows a move to the host on which its guest ran next, and can follow two moves | Made by the reviewer. The rule took the target of a cancelled move, and followed only one of the two VMs. A crash there must still precede the due time |
| The test of an overloaded host's first contact has two slow peers, for one | Agreed. One slow peer may not delay another (P7), and the assertion is the same. An overloaded host with exactly one active peer now polls a second, within the poll budget |
| The second black hole of `move-dead-path.toml` starts 100 ms earlier | It began as the downtime ended, and once after the move's last packet. It now always meets the client's frames |
| `upgrade.toml` awaits its background handover | Same steps. That handover once stalled for 3.3 s, for no established cause, and the host's next one overtook it |
| The TCP tests run one iperf3 for each direction | As strict. `--bidir` swapped its two connections, as the full queues at both ends of one of them show. Rates and assertions are unchanged |

## Fourth review, from c102918

| Change | Judgment |
|---|---|
| The links between machines get a fixed receive buffer, Reno and linear timeouts (4ec95ba, 0f6bc21) | As strict. A link's delay is measured by the receiving fabric, so time in that buffer still voids a run |
| The simulated host no longer shares its port with a kernel, after 8 of 15,000 directed seeds were up to 1.6 s late | Refused in that form: every adopted host runs the deferred fence, and those waits are real. Agreed if a second variant keeps running it, with order and loss strict |
| A black hole continues a series of drops only on the dropped packet's own pair | Agreed. Another sender's black hole had joined two separate ones of 3 ms |
| The test of fenced unleased frames loses the sender's first lease request | Agreed. Otherwise no frame meets the fence. The assertions are the same |
| A hand-back is pending for a fence's lease, not for 2 s | Stricter. The earlier test asserted the time at which frames could be duplicated |
| The package test runs AF_XDP on a bond, and expects the refusal for a VLAN | Stricter. Made by the reviewer and read by a second model. It had failed since bonds were supported |

## Fifth review, from 8889b86

Every changed or deleted line of the tests, the lab and the models was read. Commits that only add tests are not listed.

| Change | Judgment |
|---|---|
| The libvirt wrapper resizes only `-m` (19ab996); the rename to "unmanaged" (d69d6b2); shared fixtures of the fence tests (70a36f3, e06f83d) | As strict. No assertion or timing changed |
| One slow peer's own timeout is capped, where it had to reach 400 ms (51ba82f) | As strict. Two exact values replace a bound on the behavior that the commit removes |
| The move model drops packets in flight at a reboot (135d3b0) | Refused in that form: it did so after any earlier fault, but the assumption names a timeout. Agreed with 42dfa80, which requires one. The model is stricter for frames sent after a reboot |
| The test of the gate's wait for `overlayd` is replaced (05f000b) | Stricter. That wait is gone, and the new test checks the delivered order |
| A handover test relaunches a process whose fault missed its step (6e0cb28) | As strict. It is bounded in time, and the old process must survive the miss |
| The rule counts an old host's outage from the guest's departure, and up to a waiting host's crash (20f704b) | Looser in those two cases, and changed after failing seeds. Agreed: no host can run a timeout before the departure or across its own crash, and P7 puts the old host on the way. Tests bound both |
| The adopted migration test has three more variants (f79fbe7) | Stricter. The steps are the same, and flows are told apart by address |

The reviewer's own [changes to the promise check](promise-check.md#changes-to-the-check-after-8889b86) were read by others.
