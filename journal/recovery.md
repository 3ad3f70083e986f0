# Recovering from a fault

## Problem

At 36c0dad, 264 of a million seeds had a late frame or a late fallback outside a move, although the rule granted 1 s
after every fault. About 35 more lost frames to the hold timeout in the same way. A script listed, for each seed, the faults of
the pair and the requests that the sender made while the frame waited. Nearly all had one of these causes.

| Cause | Example | Change |
|---|---|---|
| One exchange across a pause became the round trip, and with it the timeouts, the check interval and the wait for a fence | 17469, 113913 | A sample counts as at most two timeouts until an exchange that began after it is as slow |
| The averages remembered a delay that had ended for dozens of samples | 474720 | They may exceed three of the latest round trips by 25 ms at most |
| Requests backed off to 200 ms and tried one route each. A filter and a black hole leave as few as 1 route in 16 | 10246, 339245 | Polls: every 25 ms, in each format, for a reply in each format |
| Markers and fence requests kept their backoff after the peer had answered again, and changed a reply route that worked | 604448, 2529 | A reply ends the backoff, and the route changes only while the peer is silent |
| A lane tried the 16 ports one after another, and left a slow path for others that were as slow. It measured no MTU meanwhile | 344315, 293506 | After the first choice has failed, all ports are tested at once. A lane leaves only for a path that has answered |
| A fence waited two round trips of a path that had once been slow, beside one that worked | 430800 | It waits only while there is no replacement |
| A timer outlived its request: an unreachable format's retest, a refusal, a stage notice's rate limit | 1651, 627259, 109795 | Abandoning a request or revoking a lease clears it, and polls override it |

A fence also no longer waits for 110 ms of silence if the path's last frame is already that old.

## Finding the rest

At 3 failures in 10,000 seeds, a sweep on one machine shows nothing. So the rule was tightened for the search, to 200 ms after an
outage and 350 ms beside a dead path, and the sweep drew from ten faults only. That found three more causes within 3,000 seeds.

- Polls for a dead host were charged to the budget for path checks, so that a healthy pair noticed a filter after 500 ms instead
  of 40 ms. Retransmissions are no longer charged.
- The poll interval followed the host-wide round trip, which one slow bystander raised to 1 s.
- A peer's restart reset the miss count before the reply could end the backoff.

11 of the next 400,000 seeds were late. Four had a path that died during a pause of the peer. The pause became that path's own round
trip, and so its tolerance for missing frames. And the peer read its queue when it resumed, so that the path seemed to have delivered
the backlog that followed. A path's round trip now leaves out a silence of the whole peer, and a burst that ends just after one gets a marker.

Of 468,000 more, 20 were late. The check behind a burst's last frame counted as done once a request had followed it, although a late reply to an
earlier request ended the retransmissions. It now ends only with a reply that covers the frame. And a lane held its frames for a switch on
a path that was already judged dead, because only a missing frame led to a fence.

Of the next 567,000, 14 were late, 4 of them because of the change before: a slow path's late reply looked like the end of a pause, so the path
counted as fast and its frames were fenced and resent on it up to five times.

Five of the 606,000 seeds at 50ebeae had two more causes.

- An idle time hides the loss of a burst's last frame if that closely followed a delivery (394433, 494248), or if a paused peer read
  its queue afterwards (515549). A lease reply now also has the last fingerprint of each path that delivered in the last 3 s, which
  takes 9 bytes a path and no packet. Another fingerprint than that of the sender's newest copy makes the path suspect. This may make
  `has_sent_at_resumption` unnecessary, but 15,000 seeds cannot show that.
- Polls looked only for frames in the target format. A lane that had not switched yet sent in the other one, so its pair tried one
  route every 200 ms (94717, 223765).

In 139061 a host rebooted, waited 200 ms for a stock peer to report a fence, and handed over. The idle peer was not in the handover
state, so the next process waited again. Such a peer is now handed over for as long as a new process would have to ask.

In 7041 a move's pull requests took a filtered route for 0.9 s. Only a lease reply changes that route, and frames that a move holds caused
no polls. They now do, once the peer has sent a request, so a dead host costs no more than before. With 1 route in 32, a pull of 2,000 frames
takes 230 ms instead of 960 ms. Polling for every outstanding request would be simpler, but a stage check at 1,000 hosts has many of those.

## Polls and overload

At 1,000 hosts, retransmissions capped at 200 ms once kept a full queue full ([scale.md](scale.md)). Three things keep polls from
doing that. They begin only after twice the host-wide round trip. A host has 250 a second, and each is one packet after 3 s, or after 250 ms if several peers are silent. (Four packets throughout raised the control share of `endurance.toml` from 8.3% to 17.6%.) And a pair that
still sends under its lease polls only every 100 ms after the first 250 ms, because its peer may be paused, with a queue that also holds frames.

Twice the round trip was too soon at 1,000 hosts, where the median was 22 ms and one reply in ten took over 45 ms: answered lease requests
rose from 4,100 to 6,500 per host. The first poll now also waits for eight mean round trips, up to 150 ms, and always 150 ms while frames still leave.

A budget couples peers. So a peer that has been silent for long may use only the upper half of the burst, and the first one
that answers refills it: after a large partition, all are then asked at once.

| Option | Why not |
|---|---|
| The minimum of two samples as the round trip | With a fast and a slow path, the slow one would time out for ever |
| Holding frames once the peer is silent | A partition of the replies alone would stop a flow that works |

## Two waits that looked necessary

**A filter at an adoption** (242522, 363740 and 10 more at 50ebeae). A path that may hold frames for the peer's kernel gets 2 s before its
fence, unless its whole port is filtered. The guess was that the wait itself had to go. But only lease requests show a filtered port, and
a sender that went from unleased VXLAN straight to Geneve sent none in VXLAN. A fence that waits for this reason now requests one, and all 12 seeds pass.

One dead source port still costs the 2 s. And a port whose 16 paths are all slow looks filtered, so frames from before the adoption that
are still on them are discarded and not repeated. That already held for a sender that asked for a VXLAN lease. The simulation does not slow a whole port in a run with a stock host.

**One slow bystander** (264719, 498584) raised the host-wide round trip to 460 ms, and the first poll of a peer without a sample of its own waited twice that.
Toward such a peer it now counts as at most 50 ms, unless two peers were slower within 2 s. This was first rejected because an overloaded host with exactly
one active peer then polls its second one (106 packets in 790 ms, for 2). A host with no active peer does that too, within the same budget. Two slow bystanders still look like overload.
Polling when a restarted peer's first request arrives would not do: only one worker receives it.

## The rule's allowance

The design counts delay in full, less the time that a fault lasted. The rule added 1 s after every fault.

| Allowance | Was | Is | What needs it |
|---|---|---|---|
| After an outage | 1 s | 400 ms | A poll takes 25 ms. A restarted sender waits 110 ms for its epoch fence, or 200 ms toward a stock host. A resumed peer reports overload for 200 ms, and no path is given up meanwhile |
| Beside a dead path, a filter or control loss | 1 s | 750 ms | A pair whose host has spent its check budget asks every 500 ms, and a fence takes 110 ms more |
| The same for a frame whose own path works | 250 ms | 150 ms | Lost replies |

At 250, 400 and 100 ms, 0 of 8,000 seeds were late, and 3 of 8,000 with 14 of the faults. At 200, 400 and 100 ms, 19 of 20
scenarios passed. The values leave room for rarer seeds and for a spent budget, which four hosts seldom reach.

The one scenario was `underlay-faults.toml`, where frames flowed 200 to 370 ms after an isolation. The guess was the poll budget. A capture
showed the polls leaving in one burst behind an ARP request: `isolate` flushes the neighbor entries, and the kernel then asks every 300 ms.
A real outage keeps them for 60 s ([daemon-arp-queue.md](daemon-arp-queue.md)). A shorter interval would multiply the broadcasts
for every dead host on the segment, so it stays, and the rule adds it to that fault.

## One seed in 100,000

At c102918 the remaining seeds had a cause each. Cutting the rule's allowances to 70% found no further seed in 30,000, and neither did
20,000 seeds of 15 faults. Only the length of the sweep found them.

Each of the first ten changes has a unit test that fails without it. They were swept only together: an earlier version of them
failed 1 of 400,000 seeds (8120428), where 3b7a178 failed 4 of 100,000.

| Seed | Cause | Change |
|---|---|---|
| 1445884 at c102918, probably 2454144 at e8e2b7d | Two pauses in a row made a host's only peer look like overload, and its timeout 455 ms | The host-wide round trip always needs two slow peers |
| 1169922 at c102918 | An idle lane began to send during a sweep, and its path took two more round trips to fall silent | A suspect path of an unreachable format falls silent after 10 ms |
| 1551047 at c102918, 2979382 at cfd8d3a | The first replacement port was dead too, which cost 340 ms, although lease replies had shown a working one | That port is tested with the first choice |
| 1552511 at c102918 | Polls tried one route each because the target format had been silent for 3 s, although the other had answered | The 3 s count from the peer's last reply |
| Not recorded | A pair that still sent under its lease polled every 100 ms, although a spent budget had cut each poll to one route | Such a poll is repeated after 25 ms |
| 1362678 at c102918 | A scan resumed the confirmation of 13 paths' MTUs, and the frame waited 14 ms for the probe budget | A scan sends one pair of probes instead of ten |
| 2086524 at 0f6bc21; 6225676 at 3b7a178, with the move faults | Eight paths were scanned together, but one advanced in each round. By inference, its reply made the others' rounds unnecessary for a moment | An abandoned round's replies count |
| 6008434 | A search found a wide path that was measured before the lane's preferred one died. The lane did not take it without a new answer, and nothing asked for one | The search accepts only paths that the lane would take, and probes the others |
| 1813911 at 353b819 | Replayed replies of a dead process reported fences. Each was refused, and the backoff of refusals then delayed a real fence by 1 s | The refusal of a reported fence causes no backoff |
| 2883383 at 2f3717b | After a handover, a fence request had no cookie, and the frame waited 20 ms for the second one | A request with an outdated cookie is replaced at once |
| 2405013 at 8aebca5, 6057006 | A handover restarted the 110 ms before an epoch fence | They count from the epoch's first process |
| 579338 at 50ebeae | A resumed peer answered 3,000 queued requests at once | It skips those that are 400 ms older than a waiting retransmission |

An abandoned round at first also gave a round-trip sample. It cannot time out, so a slow path raised the peer's estimate, and the test of a delayed
port then had 594 frames fenced, against its limit of 500.

For 6008434 it also worked to ignore measurements from before any path fell silent. The chosen change uses the lane's own condition, so the two
cannot disagree again. Its test seemed to show a reorder, but had compared two flows as one: a frame of one waited for a scan while a frame of the other left.

## A missed adoption

A sender whose tables lagged took an adopted peer for unmanaged. It sent into a VXLAN filter without noticing, and repeated the frames 2 to 3 s late
when its tables arrived (851570 at 60ed3ed, 5007953 at c102918, 2113260 at 0f6bc21, 9307794 at 99e8cb3, and 8120428, 10027311 and 10078771 at 51ba82f). This had been left
because an unmanaged host answers nothing. That was wrong: in 8120428 the peer had answered two probes as a managed host, and the sender ignored that.

| Option | Verdict |
|---|---|
| Keep the unleased gate closed while the peer calls itself managed | At a hand-back the peer's tables may be the older ones, and a closed gate asks 20 times a second. Not built |
| Probe more often than every 2 s | Linux limits its ICMP errors, and a restarted sender needs them as evidence. Not built |
| **The reply has the revision at which the peer is managed. A newer one than the sender's acts as that table update** | Chosen. It adds no state that an earlier update would not have caused |

The periodic probe alone would leave 2 s. So an adopted host notifies its recent senders, and any request of a managed host prompts a probe.
Each worker learns by itself, and a new process learns again with its first probe.

With `--faults stage,adopt,controller-lag,controller-loss,busy-filter,filter,black-hole`, 1 of 3,000 seeds failed before, of which 15% have an unmanaged host.
With one in every run, 0 of 15,000 fail now, and 0 of 13,000 with crashes, handovers and hand-backs added.

## The sender's own pause

In 10173197 at 51ba82f, a sender was paused twice in a row, each time with a reply unread in its socket. The second sample confirmed the first, so the round trip
became 2.3 s and no poll was due. Beside two dead routes, it then tried one route every 200 ms. A peer's pause corrects itself, because the peer also answers the latest
retransmission. A paused sender has sent none. A timer that is over 200 ms overdue now shows such a pause, and an exchange across it is no sample of the peer.
It still counts for the host, as at most two timeouts, because an overloaded host must back off.

## Still open

The causes below are read from the traces. [open-seeds.md](open-seeds.md) has the sweeps, and the seeds of moves.

| Case | Seeds | Why it stays |
|---|---|---|
| A restart, a detour and an MTU search in a row, on a round trip of hundreds of milliseconds | 195228 at d6e981e, 1619825 at c102918 | Each takes its own round trips, and the rule grants six for all |
| A host whose check budget is spent resends after 560 ms, and the filter checker allows 500 | 118051 at d6e981e | The budget keeps control packets under 5% |
