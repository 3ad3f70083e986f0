# Where the time goes in the cutover from kernel VXLAN

## Question for the cluster

Which step of `miravel-adopted.toml` takes the time at 400 hosts and 3 M frames/s, and what do its hosts wait for?
One machine cannot answer it: 400 hosts need 56,000 devices under one RTNL lock, and the load needs 320 cores.
The smallest cluster is 80 machines of 4 cores with 5 hosts each, and one for the control plane.

The second question was whether the same run passes once idle peers get no probes and frames stay in the kernel.
Five hosts had overloaded the slowest machines, so that cluster had 100 machines.

## Method

`overlay-lab run --profile` records when each host finishes each step. Every 20 ms it reads the kernel stack of the host's `overlay-adopt` command,
or of `overlayd`'s control thread. "Computing" includes the wait for a CPU. "Peers" is a command that waits for an `overlayd` whose control thread is idle,
which means echoes, path probes and drains. Sending is not a state of its own, because no call blocks on it. The machines spent 3% to 9% of their time in the network stack.

The machines are virtual, and their hypervisors took between 0% and 72% of the time that they asked for. A packet between two machines was 7 ms late at the median and
205 ms at p99.9. **No run below is valid for delay or loss.** All are single runs.

## Runs

| Commit | Hosts per machine | Frames/s | Adoptions at once | Result |
|---|---|---|---|---|
| c0c5d3d2 | 5 | 3 M | 320 | Failed after 50 s, with 328 hosts adopted. The checker then ran out of 32 GB |
| c0c5d3d2 | 5 | 3 M | 80 | Failed after 75 s, with 234 adopted. 37 of 80 fabrics overflowed |
| 7b5fd161 | 4 | 3 M | 40 | Failed in the first wave: the classifier did not load on the six machines with Linux 6.18. One fabric overflowed |
| 7b5fd161 | 5.3 | **1.2 M** | 75 | Reached `finalize`. Void, since two fabrics overflowed. P1 to P4 held over 206 M frames |

The last run left out those six machines and the 19 slowest. It is the largest that finished, and the table is its.

## The table

Times are seconds from the step's start. The limit is what these machines would need for the step's own round trips (15 ms each) and disk writes.

| Step | Took | Limit | 50% | 90% | Last | Until 90%, the hosts were | The last ones were |
|---|---|---|---|---|---|---|---|
| Adopt 40 | 12.0 | 2.5 | 9.3 | 10.4 | 12.0 | Waiting for peers 45%, for a controller 34%, for timers and the kernel 5%; computing 16%; disk 0.3% | Waiting for peers, over 60% of their time |
| Switch 40 | 0.46 | 0.08 | 0.16 | 0.27 | 0.27 | Waiting for a controller 92%; computing 7% | As the others |
| Adopt 360, five in turn on each machine | 96.3 | 12.5 | 41.8 | 65.8 | 96.3 | Controller 48%, peers 38%, timers and the kernel 3%; computing 11%; disk 0.2% | On machines that lost 32% and 52% of their time to the hypervisor, against 12% on average |
| Switch 360 | 14.2 | 0.08 | 0.30 | 0.48 | 14.2 | Controller 92%; computing 8% | On one machine that lost 44% |
| Roll back | 9.1 | 0.1 | 7.12 | 7.14 | 8.6 | Controller 94%, which waited for the check of all pairs; computing 6% | On one machine that lost 33% |
| Switch, with a rack and a partition out for 3 s | 5.4 | 3.1 | 0.21 | 0.34 | 3.8 | Controller 97%; computing 3% | The rack without power |
| `contracted` | 5.5 | 0.15 | 4.35 | 4.38 | 4.5 | Controller 97%, for the same check; computing 4% | On one machine that lost 44% |
| `finalize` | 6.2 | 0.15 | 5.82 | 5.84 | 5.9 | The same | On the same machine |
| **All steps** | **149** | **19** | | | | | |

How the limits were counted:

- An adoption watches its traffic for a packet's lifetime, 2 s, during which it can probe its 36 active peers. Loading the classifier and three calls to a controller take about 0.5 s.
- A stage step is the command, an etcd commit, the assignment, the host's disk write and its confirmation: 40 ms. `switched` is two such steps.
- A path check adds one round trip, and 400 echoes of 5 µs from each host.

| Single requests | Typical | Slowest 1% |
|---|---|---|
| One `take-over` in the large wave | 12.2 s | 27 s |
| One host's assignment in the switch of 360 | 0.29 s | 13 s |
| A frame's extra delay, without a switch | 0 | 339 ms, mostly the machines' links |

The machines were 47% idle throughout. The lab's fabric and generator took 63% of a core on each, and an `overlayd` 7.4%. One sampled host sent and received 99.7% of its adopted frames in the kernel.

## What the runs found

**The hosts mostly wait, so the coordination is what has to change.**

1. *Probes for every peer.* Each `take-over` sent 64 TCP probes to each of 399 peers, at once and in up to three rounds: 94,000 packets with their replies, or 22 M for 234 hosts.
   That overflowed the fabrics, which broke the hosts' streams to the controllers, and `take-over` then refused peers as silent.
   `overlayd` now probes only the peers whose frames it has counted, one peer in each round trip. The last run had 32,000 packets for each adoption, and two overflows.
2. *That was still too many.* A host has 36 active peers, but one host's log named 399. The likely cause is one multicast of its bridge on the spanning network, which makes every peer active.
   The survey now waits up to 6 s for a pause of 2 s between such frames. This came after the last run.
3. *Checks of all pairs* took 17 of the 21 s of the rollback, `contracted` and `finalize`. They are now sampled, except before `finalize`.
4. *`take-over` waits for controllers* for a third to a half of its time. It fetched the whole inventory, always from the first replica, which used 74% of a core against 17% for the others.
   It now fetches its own networks. It also waits until every connected host has applied the change, so the slowest machine delays every command. The samples do not tell these apart.
5. *The checker* kept one track for each source port, and Linux gives each flow its own. It now merges the kernel's ports, and judged 206 M frames in 20 s.
6. *The classifier exceeded the verifier's limit on Linux 6.18*, while 7.3 loaded it.

Options for the probes that were not built:

| Option | Why not |
|---|---|
| Probe only behind the old owner's last packet | 400 busy peers would take 100 ms of sending inside the hold, and the command could not refuse beforehand |
| Fewer probes for each peer | 64 already miss a given one of 16 paths with a probability of 1.6% |
| A fixed pace, for all peers | The count still grows with the square of the fleet |

## What stands in the way

A valid run needs machines that keep their CPUs. The last one lost 98,289 frames, and its two fabrics that overflowed account for 30,291 packets. The first 40 listed losses are all
of h77, on one of those two machines, and begin with its `take-over`. The rest are untraced. 115 oversize frames got no signal or one that was up to 13 s late, most of them in the switch of 360 hosts.

## One idle machine

The next question is whether 40 adopted hosts and `thousand-local.toml` pass on 32 cores that run nothing else. One machine answers it.

All runs are of commit 22cc6b24. [docs/scale.md](../docs/scale.md#from-kernel-vxlan) has their figures.

The first 40-host run sent only 120,000 of its 300,000 frames/s, as an earlier one had, and its `take-over` reached no controller. The lab had one generator and one fabric thread for the whole machine.
That suffices for vhost-user, but a write to a TAP device runs the host's bridge and VXLAN device in the writer's thread. With nine of each, the next two runs kept the rate.

Seed 9213 lost one frame, from h25's kernel to h19, which crossed the fabric at 34.92 s, during the large adoption wave. It is untraced.

| Step, seeds 9212 and 9213 | Took | Limit | 50% | 90% | Last | Until 90%, the hosts were |
|---|---|---|---|---|---|---|
| Adopt 36, four at a time | 38.7; 42.8 | 22.5 | 22.9; 26.9 | 38.7; 42.7 | 38.7; 42.8 | Waiting for peers 42-46%, which includes the 2 s of observation, for a controller 21-24%, for the shared RTNL lock 5-10%; computing 17% |
| Switch | 0.41; 0.69 | 0.02 | 0.27; 0.33 | 0.36; 0.46 | 0.37; 0.61 | Waiting for a controller 95% |
| Roll back | 0.69; 1.46 | 0.02 | 0.16; 0.60 | 0.18; 1.26 | 0.18; 1.36 | Waiting for a controller 91-99% |

An adoption took 4.3 to 4.8 s, within twice its limit. The stage steps are 20 to 70 times theirs, and the samples do not show what the controller waits for.

## Under a busy cloud

The scenario now has 20 VM changes and 2 migrations a second, two racks that reboot, and two partitions. One rack and one partition fall into the large adoption wave.
The machines have 8 virtual cores and 8 to 10 hosts each. They ran with `/sys/kernel/rcu_expedited` set, because their hosts share one RTNL lock.
Without that, the reboot of two hosts held the lock for 17 s on a machine with 40 hosts.

### Every run

| Hosts | Commit, seed | Reached | Verdict | Cause |
|---|---|---|---|---|
| 400 | 292ff587, 411 | `finalize` | Void, 19,786 frames lost | Two unmanaged hosts flooded a deleted VM's frames to 399 peers, and their fabrics overflowed |
| 400 | c8b03684, 441 | The large wave | **Failed**, 3,358 lost | The control plane's machine lost 49% of its time, and a `vm add` took up to 17 s. See findings 6 and 7 |
| 400 | c8b03684, 442 | `finalize` | Void. **P1 to P6 held over 241 M frames**; 37,840 were late | One link queued for 3.9 s |
| 400 | c8b03684, 443 | The large wave | Void, 1,895 lost | Links queued for 13 s, and `take-over` refused silent peers |
| 400 | c8b03684, 444 | The large wave | **Failed**: 291 reordered, 239,615 lost | Links queued for 17 s. The reordered frames took 6.7 s, three times a packet's lifetime |
| 1,000 | ac53e55b, 421 | The large wave | **Failed**: 10 reordered, 102,332 lost | One link queued for 16 s. See findings 3 to 5 |
| 1,000 | c8b03684, 431 | The rollback | **Failed**: 1,741 frames with old tags, 363,853 lost | From 72 s on, one machine's link queued for up to 25 s, and its hosts missed their tables. Until then, 22 frames were lost |
| 1,000 | c8b03684, 432 | The large wave | Void, 1,960 lost | One link queued for 15 s. See findings 6 and 7 |
| 1,000 | c8b03684, 433 | `committed` | Void, 806,784 lost | From 113 s on, one machine's link queued for up to 40 s. Its paths kept every host from contracting |

"Void" is the checker's verdict. The lab also reports every run that did not reach `finalize` as failed.
In seeds 431 to 433, the machine with that link had lost 31% to 42% of its busy time to its hypervisor since its start, against 6% and 9% for two others.
Selecting machines beforehand did not help enough: one that had lost under 3% in the selection failed minutes later.

### The table

Times are seconds from the step's start. The limits are counted as [above](#the-table), with two adoptions in turn on each machine at 400 hosts, and up to three at 1,000.

| 400 hosts, seed 442 | Took | Limit | 50% | 90% | Last | Until 90%, the hosts were | The last ones were |
|---|---|---|---|---|---|---|---|
| Adopt 40 | 12.4 | 2.5 | 4.4 | 5.0 | 12.4 | Waiting for peers 49%, a controller 23%, timers 6%; computing 20% | h0, whose broadcasts make it measure all 399 peers |
| Switch 40 | 0.30 | 0.08 | 0.16 | 0.22 | 0.24 | Controller 96%; computing 3% | As the others |
| Adopt 360 | 28.8 | 5 | 12.5 | 18.0 | 28.8 | Peers 53%, controller 26%, timers and the RTNL lock 5%; computing 15% | Second in turn, two of three on a machine that lost 27% |
| Switch 360 | 0.63 | 0.08 | 0.22 | 0.24 | 0.41 | Controller 98% | On a machine that lost 41% |
| Roll back | 1.35 | 0.1 | 0.39 | 0.41 | 0.48 | Controller 97% | On machines that lost 37% and 41% |
| Switch, with a rack and a partition out for 3 s | 3.7 | 3.1 | 0.16 | 0.24 | 3.3 | Controller 99% | The rack without power |
| `contracted`, 1 s after all controllers restarted | 10.4 | 0.15 | 4.4 | 4.5 | 5.0 | Controller 98%, which waits for every host to reconnect | On a machine that lost 40% |
| `finalize` | 2.8 | 0.15 | 2.7 | 2.7 | 2.7 | Controller 99%, for the check of all pairs | On a machine that lost 41% |
| **All steps** | **60** | **11** | | | | | |

| 1,000 hosts, seed 433 | Took | Limit | 50% | 90% | Last | Until 90%, the hosts were | The last ones were |
|---|---|---|---|---|---|---|---|
| Adopt 100 | 20.9 | 2.5 | 6.0 | 8.2 | 20.8 | Controller 42%, peers 35%, timers 4%; computing 17% | h0, which measures 999 peers |
| Switch 100 | 0.57 | 0.08 | 0.19 | 0.24 | 0.40 | Controller 98% | On a machine that lost 47% |
| Adopt 900 | 45.0 | 7.5 | 26.1 | 38.3 | 45.0 | Controller 60%, peers 30%; computing 8% | Last in turn on their machines |
| Switch 900 | 1.6 | 0.08 | 0.38 | 0.58 | 1.07 | Controller 97% | On a machine that lost 51% |
| Roll back | 11.9 | 0.1 | 0.61 | 1.4 | 9.9 | Controller 97% | On a machine that lost 32% |
| Switch, with the faults | 5.3 | 3.1 | 0.54 | 0.70 | 3.2 | Controller 99% | On a machine that lost 40% |

| Single requests, 400 hosts | Typical | Slowest 1% |
|---|---|---|
| One `take-over` in the large wave | 9.5 s | 16 s |
| One host's assignment in the switch of 360 | 0.21 s | 0.34 s |

The machines were 42% to 50% idle, lost 9% to 12% to their hypervisors, and spent 3% to 7% in the network stack and under 1% on disk.

### What the runs found

1. *The fabric read only 64 packets of a TAP device in each iteration.* A slow thread then queued a host's packets for a second, and no record showed it. It now reads them all, which ended 198,000 late frames at 40 hosts.
   The first guess was a saturated thread, from a line of `top` that was the whole process's.
2. *A removed VM's queued frames reached its successor 17 s later.* A flow group's hold shared the queue, so the last port did not clear it. Fixed.
3. *Every `take-over` asked the first replica for the whole status*, which kept that replica at 150% of a core and the others at 15% to 70%. It now asks a replica that its name selects, and only for the membership.
4. *`take-over` locked the agent out for its whole length*, up to a minute, so moves timed out. Each host record also cost every agent a pass over 3,400 forwarding entries.
   With 3 and 4 fixed, the wave of 900 took 38 and 45 s. Before, it had not finished after 59 s. The gains were not measured apart.
5. *A move whose acknowledgement timed out lost relayed frames* if its two hosts' tables lagged. Fixed in ded22c75, after the last run.
6. *A guest that starts before its `vm add` has been committed* reaches an unmanaged host, and then loses frames if either host is adopted in between. Open. Hosts that report their ports hold such frames for 2 s.
7. *`take-over` overestimated its hold*, at 333 and 635 MiB for hosts that send 3 MB/s, and refused. The likely cause is that frames for a deleted VM count once for every peer. Open, and not reproduced.
8. *Kernel VXLAN floods the frames for a deleted VM*, 400 times on the spanning network, which no fabric thread carries. The churn now deletes no VM of a network with over 100 VMs while a host is unmanaged.
   The runs from seed 421 on therefore do not cover that case.

### What stands in the way

- **The machines.** A verdict needs 51 or 117 machines that all keep their CPUs for two minutes. Each of the nine runs had one that did not.
- **A backlog's pace on a link with jitter.** After the rack's reboot, flows of 2,000 frames/s stayed up to 2.7 s late for 5 s. The backlog left at 2,000 to 6,000 frames/s, where the rule needs about 12,000.
  These links vary by more than the window's target of 8 ms, which it probably takes for a queue. A larger target [dropped bystanders' frames](backlog-pace.md), so it was left.
- **The wait for controllers** is still 60% of an adoption at 1,000 hosts, with about 460 adoptions at once. The three replicas then used 82% to 102% of a core each. Which call dominates was not profiled.
- **Control packets** are 3.0% of tenant packets, against a goal of 2%. In seed 411, two thirds of them were lease exchanges.
