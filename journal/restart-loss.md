# A frame lost at a restart, and broadcast copies lost on a slow link

## The frame that seemed to cross after its receiver's restart

`filters-and-sizes.toml --seed 5 --uplink af-xdp --workers 4` reported one lost frame in 8 of 25 runs at 3b7a178, and in 4 of 12 at a53a2db.
The guesses were a fence, the start check's engines and the workers' mailboxes. All were wrong: the checker had the wrong time.

| Time in one capture | Event |
|---|---|
| 0 ms | Sequence 2031 enters the fabric. Its receiver was killed 227 ms ago. 2029, which is larger, waits for an MTU probe |
| 84.6 ms | The receiver is live |
| 87.1 ms | 2029 takes the same path. The report gave its arrival time for 2031 |

The checker took a track's highest sequence for its last packet, but only a flow keeps its order. In all 12 captures, the lost frame entered
the fabric 85 to 233 ms before its receiver was live. The fabric now records the highest sequence's own time (da07d45), and 30 of 30 runs pass.
The old time could also excuse a real loss by a later crash. Each direction has a test.

## Broadcast copies that the engine counted as sent

`thousand-local.toml` once lost 3,765 copies behind fabric iterations of 768 ms, and its counters were not read. To reproduce that, the scenario was
reduced to 400 hosts, and the fabric was stopped five times for 768 ms, with 0.3 or 10 ms in between. The broadcaster's only drop counter was
`drop_link_timeout`: a packet waited 1 s in the Ethernet uplink's queue, mostly behind control messages.

The first expiry marked the link as down, even if it was only slow. That ended the backpressure, so the worker sent every further frame into the same queue.

| Option | Verdict |
|---|---|
| A longer timeout | Breaks the packet lifetime, on which leases rely |
| Backpressure for as long as the link is full | A dead link would block local traffic |
| Return expired frames to the hold queues | A marker behind them would prove a path empty too soon. Not built |
| **A link is down only after 1 s without progress. The engine holds frames while it is down, or while over 128 packets wait** | Chosen. The two parts were measured only together |

| | Lost copies in three runs |
|---|---|
| Before | 2,003, 1,604, 2,003 |
| After | 0, 0, 0 |

All six runs needed 4 s of room, so they say nothing about P7. The second run after the change had 111 late frames, which were not traced.
Control messages still expire, about 13,000 a run. So do the frames that are already queued when a link stops for over 1 s.

## Frames lost just after a pause on AF_XDP

The [promise check](promise-check.md)'s seed 1001 lost 4 frames that were sent 1 to 6 ms after its receiver's logged pause (F35). The ring had overflowed during the pause.
Either it was still full, or the peers' backlogs had filled it again, which would be the product's fault.

A temporary patch to 789ffab logged the ring's fill, its drop count and the worker's CPU time at each batch. It ran seed 1001 41 times, 40 of them with `--duration 10`,
and five other seeds, at a load average of about 40 to 60 on 32 cores. 47 pauses overflowed a ring.

| Measure | Result |
|---|---|
| Drops after the worker's first batch | None in all 47 |
| The worker's CPU time until the end of that batch | 0.2 to 8.5 ms, median 0.7 ms |
| Its wait in a run queue until then | Up to 15 ms, median 0.4 ms |
| Pauses with drops after `SIGCONT` | At least 4, with up to 25 packets |
| Runs that failed like F35 | 1, with 3 frames |

In that run the first batch ended at least 8.3 ms after `SIGCONT` and 2.7 ms after the logged end, with 0.9 ms of CPU time. The main thread's first activity was 0.4 ms earlier.
So the process had not yet resumed, and the frames met the queue that the pause had filled. The kernel counted no run-queue wait, so the
delay was probably the wakeup of an idle virtual CPU. The product is unchanged. The check dates a pause's end by its signal, which is too early.
