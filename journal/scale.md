# Finding the limits at 400 and 1,000 hosts

Current figures are in docs/scale.md. This is the search.

## One machine first

| Attempt (1,000 hosts, 50,000 frames/s, 32 shared cores) | Result | Cause and change |
|---|---|---|
| UDP uplink | Collapse: 4.7 M lease requests for 167,000 tenant frames in 63 s | The retransmission timeout was capped at 200 ms. Once the fabric's queue exceeded that, some 60,000 pairs retried in both formats and kept it full. The product now backs off host-wide. The scenario moved to the vhost-user uplink, which spares the fabric two kernel crossings for each packet |
| vhost-user uplink | 447 frames lost | The uplink dropped behind a full ring: a broadcast to 1,000 hosts, and move flushes retried toward 20 dead ones. Fixed in the uplink and the engine |
| the same | 61 false too-big signals | A receiver that had lost power could not vouch for frames that it had delivered. Fixed in the engine |
| the same | 18 s until all hosts rejoined | Hosts abandoned TLS handshakes after 2 s and repeated them. Now 3 s on the same machine |
| the same | Verdict after 87 s, exit after more than 140 s | Closing a TAP device costs 87 ms, serially (100 devices: 8.7 s). Persistent devices go with their namespaces in one batch (0.35 s). Now 60 s in all |

## Several machines

The first run, at 200,000 frames/s for each machine, lost millions of frames while no process used a
whole core. The guess was a full uplink ring. A plain TCP test gave 0.9 to 1.5 Gbit/s for each machine,
and 200,000 frames of about 490 bytes on the link are 0.8 Gbit/s. The link was the limit, so many small
machines are better than few large ones: 110,000 frames/s passed and used 2.5 cores.

With 77 machines each link carries 1,300 packets/s. Batches of 8 ms keep a machine at about 10,000
writes a second. Shorter batches were not tried at that size.

| Run at 1,000 hosts | Hosts on machines | Result |
|---|---|---|
| 7.5 M, mixed sizes | blocks | passed |
| 12 M | blocks | 775 frames lost, and 303 in a repeat with more logging; all those listed at hosts of the restarting rack |
| 30 M, 64 bytes | blocks | 121,415 lost |
| Miravel, UDP, 6 M | blocks | 3,746 lost at the restarting rack, and fabric overflow |
| 12 M | round-robin | passed; the p99 delay after a restart fell from 1,005 to 158 ms |
| 20 M, 64 bytes | round-robin | passed |
| 15 M; 30 M at 64 bytes | round-robin | 236,507 and 31,521 lost |
| Miravel, UDP, 6 M; 4.5 M | round-robin | failed; passed |

In blocks, the 20 hosts of a rack were on two or three machines, so everything that the fleet had held
for them went through those links at once. Real hosts have a link each. The scenario and the checkers
stayed as they were; only the placement changed. The losses do show what a host does when its underlay
stalls for a second at 12,000 frames/s: frames are lost inside the sender, presumably by overflow of its
hold memory (the counters were gone after the next handover).

The losses that the reports list above those rates are on machines 5 and 65 (13 to 17% idle on average, up to
20% steal time), mostly during the handovers. At UDP 6 M, one fabric thread averaged 80% of a core, and
that machine's hosts lost their controllers, whose TCP crosses the same thread.

## The handover gap at scale

`upgrade_gap_us` had a p99 of 410 ms at 1,000 hosts and 40 ms at 400, while in the next runs the daemons
logged pauses of at most 60 ms. Four new processes loading their tables at once saturate a 4-core machine, tunnel
included. With one at a time on each machine (still 77 at once) the p99 was 16 ms and the maximum 62 ms.
The scenario keeps four, as the harsher test. Later runs of it gave 35 and 285 ms.

## New VMs

The first figure, a median of 303 ms, was mostly the lab's: it started the guest only after all 1,000
hosts had reported the change. Starting it once its own port exists gives 101 to 113 ms. A tail of 200 to
520 ms remained, at 50 hosts as well. It was the measure: a background channel of 50 frames/s in bursts of
32 pauses for 640 ms. On evenly spaced streams the p99 is 164 to 198 ms for a new VM. One run in three still has 274 ms for a
moved VM, which was not analysed. These runs had a second, noisier set of machines, where stage
changes took 0.31 to 1.55 s against 0.26 to 0.36 s on the first.

## Not done

- No profile was taken: no product process was near a whole core (a host used 6%).
- 30 M frames/s on more machines. Nothing but the machines' CPU is known to prevent it.
- `thousand-local.toml` on the UDP uplink after the back-off fix.

## Release 0.3.0

The new lanes and moves passed every small scenario before they first ran at 1,000 hosts, and then failed there. Each
row is one run of `thousand.toml` on 78 machines. Rows with the same seed and a 0.2.0 row used the same machines.

| Commit, seed | Control packets | Memory, MB | CPU | Outcome |
|---|---|---|---|---|
| fccdbc5, 11 | | | | `contracted` not reached in 60 s: the path check took load for two blocked pairs |
| fccdbc5, 11, first half only | 20% | 28 | 8.2% | Void: links queued for 5 s, and 7.5 M frames were lost. 24 M markers and probes, and 508,000 messages for one move |
| c4b747f, 11 | 6.6% | 21.3 | 8.0% | 508,687 frames lost, 26 signals late or missing. 198 of the 200 listed groups were on one slow machine, from the first handovers on |
| c4b747f, 11, first half only | 4.1% | 21.2 | 7.8% | 1,224 frames lost: one host did not read a guest's ring for over 1 s during the handovers |
| 0.2.0, 11 | 2.8% | 10.5 | 6.4% | P1 to P6 held |
| 6c008dd, 12 | 6.4% | 21.3 | 7.8% | P1 to P6 held. P7: 217,591 late frames |
| 0.2.0, 12 | 2.8% | 10.4 | 6.2% | P1 to P6 held. Its checker has no P7 |

| Seed 12 | 0.2.0 | 6c008dd |
|---|---|---|
| Rollback to `legacy`; then `contracted`; `finalize` | 5.5; 5.9; 0.3 s | 1.3; 3.5; 2.1 s |
| Extra delay at a switch, p99 | 23 ms | 173 ms |
| Extra delay around a handover, p99 | 0.50 s | 0.64 s |
| A moved VM reachable, slowest of 3 | 189 ms | 727 ms |

What helped between the first and third rows was not measured separately: [a sparse peer's lanes share a path](paths.md),
a move's retransmissions slow down with its network, and the [contract check](contract-check.md) sends one marker per pair.

At that point the suspects were the markers and lease requests (5.7 M and 6.3 M against 1.2 M and 4.1 M at c4b747f) and the page faults of
twice the memory. A profile of 30 hosts showed no hot function. The sections below have what was found.

On idle 8-core machines, `bench/compare --baseline` gave 1756906 a ratio to 0.2.0 of 1.11 (`vhost-64`), 1.04
(`vhost-size-mix`) and 0.87 (`vhost-1400`), with three alternating runs whose ranges overlap. A loaded machine gave 0.5 to 0.9.

### Control packets

A proxy on one machine reproduces the counts per host: `thousand.toml --scale 0.05 --set fleet.rack_size=1`, with 10 to 12 ms on
every path for the links' batching. A temporary log line named the cause of each request and marker. The counts are per host and run.

| Cause | Before | After | Change |
|---|---|---|---|
| A path was suspected for frames sent after the lease request | 413 markers | 46 | A reply is compared only with the frames before its request |
| Every switch probed the next path again | 416 | 160 | A marker suffices unless the lane's own path is known to carry more |
| Release requests timed out after 20 ms, at a round trip of 22 | 264 exchanges | 124 | The timeout includes two round trips |
| Optional path checks filled a budget of 2.8% | 4,342 exchanges | 3,187 | The budget is 2%. A host with 37 sparse peers now makes almost only the mandatory checks |
| All control packets | 4.63% | 3.39% | |

The probes also explain the rollback's 1.1 s: the broadcaster had 999 paths to probe at 2 MB/s. The test of all pairs added 4 M markers
and, because markers counted as recent requests, 1 M stage notices; see [contract-check.md](contract-check.md).

The four copies of a hold's marker (400 per host) stay. They return on different paths and shorten the hold.

### Memory and CPU

| Change | Effect |
|---|---|
| Paths and header logs are allocated on first use | An idle peer takes 3.1 KB instead of about 10. At 1,000 hosts the mean fell from 21.3 to 13.6 MB |
| A timer no longer ends a coalescing sleep | 1,652 wakeups a second instead of 1,799; 0.2.0 has 1,677 |
| Prefetching the next bytes of the frame copies | No gain; dropped |
| Freeing a copy once a lease reply covers it | Not built. Sparse pairs ask every 500 ms, so it would save about 2 of 5 MB, and each reply would need fingerprints |

The copies for sending again take 5 MB, which is more than the remaining difference to 0.2.0. Thirty hosts of each release, running side
by side on a loaded machine, used 5.7% and 6.4% of a core each. The kernel's part is equal. The rest is spread over cold code: the copies, the
port scheduler, and the protobuf and runtime record of each lease exchange.

### The late and lost frames

Three guesses were wrong: the markers, the handover's pause (20 ms at most in 1,900 handovers), and a port that stays in debt after a
preemption. The reports listed only hosts of the few slowest machines, which share 4 cores with the fabric, the generator and the link.

| Evidence | Cause | Change |
|---|---|---|
| Frames were late only at their source, by far more than the fabric's lateness | The fabric read 64 packets of a host per iteration, which is under 7,500 frames/s once an iteration takes 8.5 ms | It reads the whole ring. With 20 ms added to each iteration, 13 hosts had 228,412 late frames of up to 1.9 s before, and none after |
| Stalls in the first 2 s and after handovers | A worker took 1,000 page faults while its copies grew | The daemon touches that memory before it forwards |
| A profile of every machine: on the failing ones, the fabric and the generator spent up to 1.2 cores in page faults of about 30 us | A stall fills transmit rings and queues, whose new pages prolong it | The lab prefaults them |
| 85% of the listed groups began during the checks of all pairs | Late echoes were repeated 8 and then 13 times | [Replies clock them](contract-check.md) |

| `thousand.toml`: commit, seed, machines | Control packets | Memory, MB | CPU | Lost | Late | Switch p99, ms |
|---|---|---|---|---|---|---|
| 60ed3ed, 21, 78: sparse paths, whole rings | 6.7% | 13.6 | 7.7% | 18,287 | 121,889 | 214 |
| d6e981e, 22, 78: fewer markers, prefaulted copies; with the profiler | 5.9% | 13.3 | 7.3% | 150,712 | 106,800 | 100 |
| 50ebeae, 23, 101: prefaulted lab, rings of 4,096, fewer polls | 4.5% | 14.6 | 7.5% | 0 | 0 | 25 |

The second run had 6,500 answered lease requests per host instead of 3,500, because a reply that was twice as late as the last one started
polls. The third changed the lab, the product and the number of machines at once, so it does not show which of them was needed.

In the second run the rollback's check passed 999 hosts in 0.43 s and the broadcaster, with its 999 active peers, in 1.4 s.

### The heal of a long partition

`endurance.toml` cuts off a third of the fleet, so 44% of the traffic is held for 6 s. The rule gives what was held for 4.9 s one second after
the heal, which takes 3.2 times the base rate. The machines' links carry about twice the base rate of 7.5 M frames/s. They queued for 3 s, and the run was
void. On one machine, 50 hosts at the same rate per host failed with one fabric thread and passed with four.

That overload showed a fault of the product. Ports are not polled while the uplink is congested, and backlogs refilled it at once. With each
uplink limited to 14,000 frames/s, frames between hosts on the same side of the partition waited as follows.

| Release of the backlog | Longest wait |
|---|---|
| Regardless of congestion | 621 ms |
| One step after each batch of a port | 568 ms, because a batch is much smaller than a step |
| **The ports forward four frames for each released one, or leave space** | 220 ms; the median of the late ones, 59 ms, is the uplink's own queue |

### Endurance at 1,000 hosts

At 2.5 M frames/s on 101 machines (50ebeae, seed 23), the run was void and showed two things.

| Seen | Cause | Change |
|---|---|---|
| Six links between machines delayed packets by 2 to 26 s after the heal, and all listed losses were on them | Not confirmed. The links use BBR and 60,000-byte packets, and had the default receive buffer of 128 KB | A fixed buffer of 4 MiB |
| 303 copies of two broadcasts took about 1 to 1.9 s beside a dead path, after their sender's move and after its handover | A route with only broadcasts repeated its request after 0.4 ms for each VM of the network, and 44% of the exchanges were lost. For the handover this is inferred: a dead host keeps the move unfinished | The interval follows the number of requests that are still pending |

The first guess for the second was the budget of 1,000 repeated markers a second. In a unit test with 1,000 engines and a quarter of the
paths dead, a first broadcast reached every host within 600 ms, and a budget with 16 times the burst changed nothing.

### Endurance at 400 hosts

The links' stall did not reproduce on one machine. With 60 connections, 60,000-byte packets, a 1 Gbit/s token bucket and a burst, BBR's
longest delay was 1.4 s and Reno's 1.3 s, with either receive buffer. The links now use Reno and linear timeouts all the same.

One run of 384b66a on 68 machines (`--scale 20 --fps 3000000 --seed 41`) had no link delay over 757 ms. It does not show which change
was needed. P1 to P6 held over 249 M frames, but the run failed.

| Seen | Cause |
|---|---|
| Two frames to the flooded host took 318 ms as the path died, and were 2 ms overdue | Not established. At 20 hosts on UDP uplinks, 28 frames from the flooding host were up to 50 ms overdue at the heal, also unexplained |
| A frame needed 1,004 ms of room, which alone makes a run void | The ten slowest frames all touch one machine, whose fabric was 257 ms late. No other was over 66 ms |
| A rollback took 2.6 s | Probably the first row below |

A temporary test ran 36 engines at a 22 ms round trip with a quarter of the paths dead, for 160 seeds (24 for the first row's "before").
The three changes were measured together, in a prototype. All three are in the product.

| Cause | Change | Slowest before | After |
|---|---|---|---|
| A lane whose own path works tried the next format's ports one at a time. A verdict expires after 500 ms, so six dead ports in a row made it cycle until its lease ended | It tests all ports once its preferred one has failed | A rollback in effect after 2,920 ms | 400 ms |
| With a spent budget, only a frame renewed the lease, so a burst that ended just before that was checked after 740 ms | The path check is due at the renewal time | A frame took 840 ms | 700 ms |
| A sweep asked for replies on only four routes | Half take the route that has just worked, and the rest eight others | 650 ms after a heal | 700 ms: no gain shown |

`thousand-local.toml --seed 5` failed once on a machine with other load and a profiler, where a frame needed 3 s of room. The broadcaster
lost 3,765 copies that its engine counted as sent. The inferred cause is its uplink's queue timeout, behind fabric iterations of 768 ms.
That counter could not be read, because a handover followed.

### Three seeds in a row at 9ef279f

Neither scenario passed three seeds in a row.

| Scenario, machines | Seeds | Outcome |
|---|---|---|
| `thousand.toml`, 101 | 71 to 73 | No violation in 1,160 M frames, but **all three were void**. On a few slow machines, frames needed 2.7 to 4.6 s of scheduling room and links queued for up to 2.8 s |
| `endurance.toml --scale 20 --fps 3000000`, 68 | 74, 76 | **Void**: frames needed 1,117 and 1,013 ms of room |
| The same | 75 | **Failed P7**: two frames took 303 ms as a path died, and were 20 ms overdue. Not traced. P1 to P6 held over the 744 M frames of the three runs |
| `endurance.toml`, 20 hosts, 4 | 62 to 64 | Passed, shortly before that commit |

In the runs of `thousand.toml`, a rollback took 1.4 to 2.3 s to `expanded` and 3.1 to 5.2 s to `legacy`, `contracted` 4.3 to 5.1 s and `finalize`
1.6 to 2.9 s. Control packets were 4.7%. Whether the slow machines or the commit made these times longer than at 50ebeae is not known.
At 400 hosts, control packets were 6.9%, and a rollback took 1.8 to 2.2 s.

### A deadlock that only several workers showed

Three of about 50 scenarios with 4 workers on the vhost-user uplink stopped forwarding for good in a handover. The first guess was the new
real-time priority of the pause, and the second a lost wakeup in `std::barrier`. All three had moves. A move's events made a
worker loop until the uplink's backlog was read, which on an Ethernet uplink needs every worker, and the others were at the
handover's barrier. The simulation's sockets are private to a worker, so it cannot show this. The worker now keeps the events
and returns to its loop (1756906). The hang was never caught in a debugger; it has not recurred in 53 such runs.

## Figures of releases 0.1.0 and 0.2.0

### Cutover under load

`miravel.toml`, the reference fleet, and `thousand.toml` upgrade every binary twice, pass all five stages and `finalize`,
and roll back twice. On the way a rack of 20 hosts loses power, a fifth of the fleet is partitioned,
a controller dies, and then all controllers restart at once.

| Scenario and options | Uplink | Machines | Frames/s | Frames sent | Excused loss | Result |
|---|---|---|---|---|---|---|
| `miravel.toml`: 400 hosts | vhost-user | 32 | 3 M | 127 M | 573,000 | **no violation**, 2 of 2 runs |
| `--uplink udp` | UDP | 78 | 3 M | 122 M | 533,000 | **no violation** |
| `--uplink udp --fps 4500000` | UDP | 78 | 4.5 M | 186 M | 804,000 | no violation |
| `--uplink udp --fps 6000000` | UDP | 78 | 6 M | | | failed: hosts on one machine lost their controller |
| `thousand.toml`: 1,000 hosts | vhost-user | 78 | 7.5 M | 338 M | 698,000 | **no violation**, 3 of 3 runs |
| `--fps 12000000` | vhost-user | 78 | 12 M | 543 M | 1,338,000 | no violation; two runs with a whole rack on two machines lost 303 and 775 frames |
| `--fps 15000000` | vhost-user | 78 | 15 M | | | failed: 236,507 frames lost, late too-big signals |
| `--fps 20000000 --set 'background.sizes=[{size=64}]'` | vhost-user | 78 | 20 M | 897 M | 2,300,000 | no violation |
| the same with `--fps 30000000` | vhost-user | 78 | 30 M | 1,388 M | 3,542,000 | failed: 31,521 frames lost |

The rows are from version 0.1.0. Version 0.2.0 passed one run each of `miravel.toml` and `thousand.toml`
without options. Rows without a count of runs are single runs; the UDP rows add `--set underlay.link_batch_us=8000`.
All excused loss is to or from the rack without power, or across the partition. The losses that the
reports list at 15 M and 30 M are on two machines that had little idle CPU left, mostly while each
replaced four binaries at once. The stretch goal of 30 M frames/s is not met on these machines.

`thousand-local.toml` runs 1,000 hosts at 50,000 frames/s on one 32-core machine, with the vhost-user
uplink. Two runs took 60 and 70 s from start to exit, without a violation, on a machine that other jobs kept at a
load average of about 50.

### Reaction times and costs at 1,000 hosts

From one run of `costs.toml --seed 6` at 7.5 M frames/s on 78 machines, with version 0.2.0.

| Measure | Goal | Measured |
|---|---|---|
| Stage change or rollback, from the command to the last frame in the old format | under 2 s | 0.38 to 0.77 s, median 0.48 s (6 changes); 1.4 s across the partition of `thousand.toml` |
| All five stages | under 20 s | 6.1 s, of which 5.1 s is the wait before VXLAN closes |
| Cold start until every host is ready | under 20 s | 1.9 s; 5.3 s for `overlayd-vxlan`, which waits at its start gate |
| A new VM reachable, from the command | p99 under 200 ms | p99 177 ms, median 129 ms |
| A moved VM reachable, from the guest's start | p99 under 200 ms | **missed**: p99 310 ms, median 33 ms |
| Private memory of an `overlayd` | under 24 MB | mean 11.2 MB, max 14.3 MB |
| Idle CPU of an `overlayd` | under 0.2% | mean 0.14%; **the busiest host** had 0.31% in the 5 s window |
| Control packets | under 5% | 2.8% of tenant packets |
| All hosts reconnect at once | no frame lost | none lost |

Reachability has 128 samples: 8 changes, 8 of the VM's 1,000 peers, both directions. In earlier runs the
network between the machines delayed single packets by up to 0.3 to 0.6 s, which may explain the slowest
samples; three of those runs gave a moved VM's p99 as 180, 185 and 274 ms.

Control packets follow active pairs, not frames. At the 50 frames/s for each host of
`thousand-local.toml`, they were 57% of tenant packets with version 0.1.0.

### Cost of a host as the fleet grows

`costs.toml --seed 2` with `--scale` 0.05, 0.1, 0.4 and 1, on 5, 9, 32 and 78 machines, with version 0.1.0. Each host sends
7,500 frames/s at every size.

![Active peers, CPU, control packets and memory of one host at four fleet sizes](scale.svg)

| Hosts | Active peers | CPU, % of a core | Control packets/s | Private memory, MB | One controller's CPU, % |
|---|---|---|---|---|---|
| 50 | 26 | 7.0 | 141 | 4.3 | 5 |
| 100 | 32 | 6.7 | 152 | 4.7 | 7 |
| 400 | 37 | 5.8 | 148 | 6.4 | 15 |
| 1,000 | 37 | 5.8 | 148 | 9.8 | 29 |

CPU and control packets grow no faster than active peers. Memory does: it grows by 5.7 kB for each
host that shares a network with this one, active or not, and here one tenant spans the fleet.

### What breaks first at 10,000 hosts

These are linear extrapolations of the figures above, not measurements.

| Order | Limit | Estimate |
|---|---|---|
| 1 | A tenant on every host: memory | 4 MB + 10,000 × 5.7 kB = 61 MB for each host. The 24 MB goal is passed at about 3,500 hosts |
| 2 | A tenant on every host: snapshots | Each host's tables list every other host, so the total grows with the square. All hosts rejoin in 2 s at 1,000 hosts; if snapshots dominate that, it becomes 200 s with three controllers. Forwarding continues meanwhile, but the rollout waits |
| 3 | Broadcast on that tenant | One frame becomes 10,000 copies at its sender, each under a lease. Two broadcasts a second cost that host 20,000 packets/s and up to as many lease renewals |
| 4 | The inventory | 350,000 VMs exceed the [limit](../docs/inventory.md#limits) of 250,000 |
| 5 | Controllers | Each replica reads every host's confirmations: about 2.6 cores, and a stage change of 2 to 3 s |

Without a tenant that spans the fleet, the first three do not apply.
