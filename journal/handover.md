# Handover

## Problem

Replace the process under running guests without losing a frame, with a pause under 10 ms and
preferably 2 ms. A new process that dies or hangs must leave the old one serving, and the two must
never both serve: two readers of one ring duplicate frames, and two engines reorder lanes.

## Who serves

| Option | Outcome |
|---|---|
| New says "ready", old answers "go" | Rejected on paper. If the old process is paused between the two, nobody serves, and if it times out, a late "ready" needs a third message. Each variant has a last message that can be in flight. |
| Old kills the new process before resuming | Rejected. A signal is asynchronous, and a slow process on a busy machine deserves a retry. |
| One word in a memfd: new swaps pending to committed, old swaps pending to aborted | Chosen. Either may be paused anywhere. It also saves a round trip inside the pause. |

What remains is a new process that dies just after its commit. The old one cannot resume, because its
state is stale from the first poll onward. At first it simply exited, which left systemd to restart a
binary that may fail on its first frame. Now it waits until the new process has reported ready, and
otherwise kills it and goes through a cold start itself.

That still lost frames when the new process died before READY, which is "midway" to an operator. READY
now comes first: claim, report ready, commit, forward. The old process can revoke a claim, because nothing
shared has changed yet. Reporting ready with no claim would be simpler, but on a busy machine the 5 ms
freeze often ends in between, and the report would be false. The claim is a new value of the word, since
release 0.1.0 forwards as soon as it has written "committed".

| | Release 0.1.0 | With the claim |
|---|---|---|
| Killed as it reports ready | Cold start | The old process resumes; no frame lost |
| Pause, 1 peer, medians of 15 in three alternating runs, load average 50 | 712, 738, 707 µs | 884, 832, 842 µs |
| Killed after the commit, until the old process is ready again, 10 runs | not measured | 23 to 140 ms |

Resuming after the first frame would need the engine's state in shared memory, so that stays a crash.
It had one slow case: `overlayd-vxlan` waited 5.1 s at the start gate after a failed upgrade, for Geneve
leases that the new process cannot have granted at `legacy`.

Things that turned out to be part of the protocol:

- The state file. An old process that finished a save after the commit could overwrite an assignment
  that the new one had confirmed. The freeze waits for a save in progress, and none starts after it.
- The start gate's record. The first draft had the new process write it. After an aborted downgrade
  the old process would then have trusted its cached copy and opened Geneve unrecorded. Now only the
  serving process writes it.
- A hung new process holds duplicates of the lock and the UDP sockets, which would block a restart
  after a later crash. The old one kills it through a pidfd 5 s after the abort.
- SIGTERM is read from a signalfd, so a terminated new process would have committed and then exited.
  It checks for a pending signal just before the swap.
- Controller messages wait during the preparation, at most 2 s. Replaying them to the new process was
  the alternative; it is more code, for a window that is normally a few milliseconds.

## The pause

All figures are from a 32-vCPU AMD EPYC VM shared with compilers and other fleets (load average 12 to
65), and are the pause that the new process logs. "Lab" is 40 hosts with 35 vhost-user ports each at
40,000 frames/s; the others come from `tests/daemon/measure_daemon.py`.

First version, lab, typical microseconds: stop devices 510, export 390, wake the control thread 80,
send 350, receive 170, import 330, start devices 680.

| Change | Case | Median before | Median after |
|---|---|---|---|
| Defer the `epoll_ctl` calls of stop and start to the next dispatch | lab, 40 handovers, one run each | 2.8 ms | 2.0 ms |
| Prefault both heaps, and pass the state in mapped memory (not measured apart) | 1 peer, two or three alternating runs | 1.55, 1.59, 1.72 ms | 1.41 to 1.49 ms |
| the same | 1,000 active peers, 228 kB of state | 7.0, 7.1, 6.9 ms | 4.2 to 5.6 ms |
| the same | 1.4 MB of held frames | 8.8 to 10.9 ms | 3.8 to 4.2 ms |
| First freeze timeout 5 ms instead of 20 ms | gap seen by guests when the new process is killed in the freeze | 22 ms | 7.5 to 12.6 ms |
| 100 or 500 µs scheduler slices (`sched_setattr`), two cores shared with four busy loops | 1 peer; 1,000 peers | 2.9 to 3.4 ms; 7.4 to 9.4 ms | 2.8 to 3.1 ms; 10.4 to 14.4 ms. Dropped |

A stall outside the logged pause: in a process with several threads, growing the descriptor table
waits for an RCU grace period. A small test program measured 30 ms at descriptor 256 and 48 ms at
512. Exporting 35 ports duplicates enough descriptors to get there, on the worker. The table is now
allocated before the first thread starts.

The delay that guests see could not be separated from the machine's noise. In the calmest lab run, with
the first version, its maximum was 4.3 ms for a maximum pause of 3.3 ms, beside 3.5 ms without a
handover. With the whole lab under `SCHED_RR` the pause was 0.9 to 1.0 ms (maximum 1.9), but outliers of
25 to 85 ms appeared with and without handovers.

Wrong guess: that wake-ups between the four threads would dominate. They are about 300 µs; system
calls, cold caches and page faults are the rest.

The pause still grows with the state. On an overloaded fabric, with 2 to 4 MB of held frames and
before the prefaulting, it was 9 to 41 ms. Sending the state ahead and only a delta in the freeze
would bound it, but needs dirty tracking in the engine's hot path; it was not built.

The short first timeout has a price: with a large state or a starved CPU the first attempts abort, and
each abort is a pause of its own. That trades more pauses for a lower maximum.

## Under systemd

`ExecReload` runs `--handover --detach`, so the reload's result is the handover's. The old process
sends `MAINPID` before it exits; if the new one sent it, systemd could see the exit first.
`packaging/verify-package` checks this in a virtual machine. Its first version had a check that
could not fail (`jq -e` succeeds on empty input) and tolerated one lost ping; both were replaced.

## What the state must include

Leases, lanes and held frames were enough for single handovers. With one every 200 ms and the Geneve
port filtered, the fallback never finished: each new process restarted the heartbeat count and the
sweep. The same run without the handovers passed, and without the preceding delay jump it still
failed. With pending requests and fences in the state, the packets sent into the filter fell from
3,300-6,200 to 1,500-2,600.

## On a busy machine

`thousand.toml` lost frames during handovers, four at once on 4-core machines. Its first steps, at 30 to 60
hosts on two to four cores of a shared machine, reproduce that with 0.2.0. The frames are lost in the
guests, whose rings go unread for over a second. But no logged pause exceeded 60 ms, even when frames were
7 s late. The cause is the CPU that a handover needs outside its pause, about 120 ms, a third of it in the
dynamic loader. Four at once, back to back, ask for all four cores, and forwarding, fabric and generators
get only their fair share of them. A quarter of the attempts also timed out and repeated their preparation.

| Change | Case | Before | After |
|---|---|---|---|
| Real-time priority in the pause | 26 hosts on 4 cores, 52 handovers, one run each: median and longest pause, aborted attempts | 7.2 and 52 ms, 10 | 2.7 and 9.6 ms, 1 |
| the same | 30 hosts on 2 saturated cores | 19 and 51 ms, 16 | 2.3 and 3.1 ms, 0 |
| The TLS files are checked at nice 19, which holds the start back while the cores are busy | the same, p99 of the extra delay, two alternating runs | 1.0 and 2.7 s | 0.6 and 1.0 s |
| The fabric at a higher priority, as a diagnosis | the same | 1.1 s | 1.3 s: it is not one starved thread |

The runs on two cores were all overloaded and failed, so they show the direction only.
The whole preparation could run at a low priority, but the workers would inherit it, and the old process
gives it only 2 s.

With real-time priority, the median microseconds of a pause at 35 ports were: stop 410, export 460,
send 330, wake and parse 330, import 650, report ready 120, start 410.

Below saturation the gain is only in the pause. `bench/lifecycle`, 12 hosts, four at once on 4 cores of a loaded
machine, three alternating rounds: the longest pause fell from 10.1 to 2.5 ms, but a run's longest extra delay was
20 to 27 ms with 0.2.0 and 27 to 35 ms afterwards. One at a time on all cores, it was 10 to 25 ms and 7 to 9 ms.

## Less work, and forwarding first

At 1,000 hosts the extra delay around a handover had a p99 of 0.64 s, with pauses of 3 to 7 ms. `fleet.offline_hosts`
gives 13 hosts the same tables. Those then needed about 135 ms of CPU for a handover, 70 of them in the kernel: page
faults, the loader's mappings and their teardown.

| Change | What it removes |
|---|---|
| Link gRPC, Protocol Buffers, Abseil and RE2 statically | 47 of 78 libraries. `overlayd --version`: 24 to 14 ms. The price is a rebuild after their security updates |
| Prefault by the size of the state | Up to 12 of 16 MiB of fresh pages |
| Exit without destructors after the commit | Freeing 1,000 peers, and one nftables transaction per TAP port |
| Keep a repeated snapshot from the workers | A stop of 1 to 2 ms, estimated from a profile, at each rejoin |

The first three and smaller idle peers brought that to 75 ms; they were not measured separately. On 78 machines the p99
fell to 0.35 s (one run, beside 0.09 s without a handover). That run's losses began before the first handover, on the
three machines whose fabric was over 1 s behind too.

Less work only shortens the time for which the cores are saturated, because the lab starts the next handover at once. What
delays frames meanwhile is that Linux shares a CPU between sessions or cgroups first. A new process's worker then divides
its session's share with the threads that join a controller and save the state. The longest extra delay in milliseconds, 13 hosts
with 1,000 peers, four handovers at once, on an otherwise idle machine that ran all variants side by side:

| Variant | 2 cores, 97,500 frames/s: median of 6 (range) | 4 cores, 300,000 frames/s: 3 runs |
|---|---|---|
| fd047c4 | 214 (102-662) | 104, 335, 127 |
| The changes above | 153 (134-197) | 114, 106, 54 |
| And the TLS check at nice 19, as before | 166 (105-304) | 62, 58, 39 |
| **And workers at nice -10** | 54 (35-129) | 112, 53, 88 |
| And the other threads at nice 10 | 70 (39-122) | 46, 94, 32 |
| And the session at nice 19 until the freeze | 94 (62-166) | 35, 71, 36 |
| Both of the last two, at nice 10 | 36 (29-142) | 71, 60, 58 |

Lowering the other threads needs a privilege too, since workers are created later and inherit the value. A session's weight
has no effect under systemd. Scheduler slices of 100 µs for the workers made it worse: p99 124 to 611 ms against 49 to 94 ms,
three runs each on a loaded machine. The suspected priority inversion of the TLS check was not found.

### The pause

Timestamps showed 160 page faults in a pause, in code that ran for the first time and in the imported peers' paths. Mapping the
program and 1 MiB of heap beforehand took the median from 2.3 to 1.8 ms on a loaded machine. The old workers also no
longer stop their devices; they only stop polling. On an idle machine the pause went from 1.03, 1.39 and 1.00 ms to 0.78, 1.02 and 0.77 ms.
The rest is spread out: four wakeups, export, import, `READY=1` and the first poll each take 0.1 to 0.4 ms.

A run's longest extra delay stayed at 6 to 10 ms (8 to 12 before), with 12 hosts on 8 cores. The same machine delays a frame by 5 to 7 ms without any
event, so the goal of 2 ms for the gap is shown only for the pause.

### Long queues

A flood can queue 500,000 frames, which took 118 ms to pass in the pause. The first answer was to refuse the handover for up to
4 s while a burst was queued, which did nothing for a stalled guest's queue.

| Option | Verdict |
|---|---|
| Queues in shared memory | Ties two releases to one layout. Not built |
| Pass the queues after the commit | A move's pull and an eviction would have to wait for them. Not built |
| Copy in rounds before the freeze, as a live migration does | Chosen. A queue is FIFO, so a round is the new frames and one count |

Frames that wait for a peer are still copied in the pause.

### Not fixed

Under 32 parallel tests, one new process needed over 7 s for its TAP ports and was killed, without loss. Each import takes the
kernel's rtnl lock several times, and that lock is also held while namespaces are destroyed. It was not reproduced.

### The losses at 1,000 hosts

A second run on 78 machines lost 150,712 frames between 1.9 and 8.7 s, around the first handovers, and had profiles. Its 2,000 pauses had a
median of 3.3 ms and a maximum of 20. On the two losing machines that were examined, the workers used no more CPU than before, although they were seconds
behind, and part of the machine was idle. The fabric's iterations there took up to 160 to 225 ms, with stolen time and page faults for its own backlog.
It moves one ring of 512 entries per host and iteration, which then limits a host to a few thousand packets a second. A congested uplink makes the worker
stop reading its guests, which the checker reports as the host's fault.

Delaying each iteration of the fabric by 120 ms for 5 s reproduces that on one machine, with 13 hosts and no handover: unread rings and delays
of 4.7 s. With `underlay.ring_size = 4096` no frame was lost, and the longest delay was 0.58 s (one run each).
