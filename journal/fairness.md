# Fairness among tenants

## Problem

In 0.2.0 a worker delivered each packet as it read it, and gave each port 64 frames per round.

- Writing to a TAP device costs 2 to 3 µs and reading the socket under 1 µs, so a flood queued in the
  socket, 64 MiB that all tenants and the control messages share. One `iperf3 -u -b0` put 100 to 200 ms
  there. A broadcast to 30 TAP ports multiplied the cost by 30.
- 64 broadcasts to 32 hosts were one uninterrupted batch of about 11 ms.

## Where the excess waits

| Option | For | Against |
|---|---|---|
| Shrink the socket | One line | Drops every tenant alike, and loses the backlog of a pause |
| A queue per network, before the fan-out | One copy per broadcast | A marker's reply would no longer prove that earlier frames are in their port's queue. Either markers wait behind the flood, or every marker and move spills the queue |
| **The port's own queue** | No new ordering rule; a move pulls deferred frames with the others | A broadcast is copied for each port until its network is shed |

Only the last was built. The second failed on paper.

## When to shed

The difficulty is "nobody within capacity loses a frame". After a pause or a partition, seconds of
ordinary traffic arrive at once, and for a few hundred milliseconds look exactly like a flood.

- A bound on a frame's age, as in CoDel, sheds whenever the worker itself is descheduled. The queue is
  therefore measured in estimated work, and one preempted send can at most double a sample.
- A small bound loses what the socket of 0.2.0 kept. The burst limit is twice the socket's size, and
  only a network that overflows it gets the short queue.
- With a fan-out even that is too small for the backlog of a pause. `Uplink::mark_backlog()` identifies
  one: it covers a pause's whole backlog, and almost nothing of a flood that is just starting. The first
  version (f0cbef8) never shed such a backlog, and delivered it as it read it. A fault test then paused
  a host for 2.1 s during a storm, and another tenant's frames waited 3 s more behind it. Such a backlog
  now gets three times the limits instead.

## Wrong guesses

- Limiting a port's batch by its measured time looked necessary. But 18 frames over 16 lanes leave
  nothing for UDP segmentation, which raises the cost per frame and shrinks the batch again. Batches stay
  at 64 frames, and only broadcasts end them early.
- Plain start-time fair queueing made a quiet port wait 10.8 ms in the model with 30 flooding ports,
  because they all had the same start time. Ports that keep up now have a lead of 1 ms.
- A fixed turn of 100 µs between reads of 400 µs delayed a tenant at 18% of the worker by 30 ms in
  the virtual-time test: reading needed 53%, its direct deliveries 18%, and turns overshot. A turn now ends on time
  and shrinks to a quarter while the uplink is behind.
- Ending every round after 100 µs cost 12% with 35 busy TAP ports (median 0.183 against 0.209 M frames/s
  per core, four alternating runs). Polling rose from 2.4% to 6.9% of the worker's samples. Rounds without a
  backlogged port now last up to 300 µs, which gave 4.6%.
- With several workers, floods still reached the uplink's ring, for three reasons. A batch that an
  Ethernet uplink splits among workers looked like an empty link. A worker could not append to a port's
  queue while another wrote from it. And a worker's turn waited for that other worker, which took the
  mutex again at once. The last was first blamed on a loaded machine and on wake-ups; `strace` showed
  nothing but `futex`. A turn now skips a port that another worker is writing to.

## Workers that spin

With 4 workers per host on shared cores, the promise check lost frames of quiet tenants (F34) and delayed
others by up to 400 ms (F33), always 230 to 430 ms after a flood began and always at the flooded host.
The failing seeds had run on Ethernet uplinks; the first attempts to repeat them used UDP and passed. A profile
of that half second showed all four workers of the host busy, each with a quarter of its CPU share, and
`clock_gettime` on top. The one that had to read the flood fell behind, and an AF_XDP ring holds 136 ms of it.

| The other workers | Now |
|---|---|
| Took up every non-empty queue that their retry timer found, and so joined the flood's delivery | They leave a queue that another worker has scheduled |
| Polled the lock of a queue that another worker was writing from | The turn ends, and the next waits 100 µs |
| Polled for a backlog token that only another worker could advance, once per lease request | They sleep until their mailbox has it |
| Were all woken twice for each token | Only those with links are, and only those that wait get the token |

Seed 112 with floods only, AF_XDP, 3 cores of a loaded machine, one run each: the host's CPU in that half second went from four workers
with 7% of the samples each to one with 24%, and the longest delay from 227 to 29 ms. The parts were not measured separately.
Wrong guess: that quiet networks were shed, because the loss began just when the burst limit is reached.

## A broadcast in steps

A broadcast to 31 hosts was one batch of about 0.5 ms, and a round trip met two of them. Its copies now leave eight at a time. The
port keeps the frame and the list of hosts, and whatever changes tables or moves first sends the rest, so the result equals that of
one batch. Holding the copies in the peers' queues was rejected, because their time would not be charged to the port.
In three alternating runs against fd047c4, the quiet tenant's p99 went from 1.81, 1.65 and 1.61 ms to 0.61, 0.58 and 0.77 ms, at 0.4 to 0.5 ms
without a flood, and the flood's rate from 0.9-1.0 to 0.8-1.0 Mbit/s. The simulation's fleets are too small for it. With a step of one host,
3,000 seeds lost and reordered nothing, but 106 failed on lateness, which the extra polls probably explain.

At 95f3db5, one UDP sender raised the p99 to 2.6, 1.0 and 4.7 ms, against a median of 1.3 ms and a worst run of 2.8 ms at fccdbc5. The two were not
run alternately, so it is open whether that is a regression.

## The tail beside one UDP flood

The workers' priority was the first suspect. At load average 21, the p99 was 0.9 and 2.2 ms with it, and 1.6 and 0.8 ms without, beside
1.4 to 2.3 ms without a flood, which resolves nothing. The sequence numbers of the slow pings and a profile showed two causes.

- In four of five runs the slowest ping, 18 to 30 ms, came 2 s after the last save, when the control thread calls `malloc_trim()`. That locks
  the worker's arena, which had just held 128 MiB of deferred frames. A heap above 48 MiB is now trimmed only while the workers are
  idle. The price is that a host which is never idle can keep a flood's memory. In four alternating runs of 384b66a and 5d94d2e on a loaded
  machine, the slowest ping went from 27, 17, 13 and 7.0 ms to 5.4, 2.3, 4.4 and 2.6 ms, and the p99 from 1.2, 0.9, 1.8 and 2.7 ms to 0.9, 1.5,
  1.0 and 1.0 ms, at 0.9 to 1.8 ms without a flood. Other commits lie between the two.
- While the queue first grows, page faults and `mprotect()` take half of the receiving worker's time. That is not fixed. Large
  blocks for the queue's frames would remove the system calls.

## Floods on the lab's kernel uplinks

`floods.toml` is void on the UDP and AF_XDP uplinks. One worker writes the storm's copies to its TAP device faster than the
fabric reads them, with four fabric threads too, so the device's queue drops every tenant's packets. `bench/fairness` covers the UDP uplink over veth.
Reading a ring's worth from each TAP device per iteration, with 32 fabric threads, was tried once per uplink on a loaded machine and dropped.
On UDP the overflow became 1.8 s of lateness in the fabric, and on AF_XDP 573,000 packets still overflowed.

## What it costs

Against the commit before, in four alternating runs on an idle machine, medians in M frames/s per core:

| Case | Before | After |
|---|---|---|
| vhost-user, 64 B | 14.5 | 14.3 |
| vhost-user, 400 peers | 6.9 | 6.9 |
| UDP, 400 peers | 0.29 | 0.30 |
| UDP, TAP ports, 1 peer | 0.254 | 0.246 |
| One TCP stream | 0.43 | 0.42 |

A lone TCP stream at full speed is deferred although nobody competes with it, which takes about 5% of
`overlayd`'s profile. It stays so: the worker cannot know that a quiet tenant's packet is not in the
socket without reading up to it.

## Against release 0.2.0

`bench/fairness`, 4fbdbdc and fccdbc5 alternately, medians of three runs with 1,500 pings each:

| Flood | Pings lost | p99, ms | The flood's own rate, Mbit/s |
|---|---|---|---|
| Broadcasts to 30 ports | 1,235 to 0 | 15,270 to 1.2 | 8.0 to 6.4 |
| Broadcasts to 31 hosts | 0 to 0 | 57 to 1.6 | 2.1 to 1.0 |
| One UDP sender | 2 to 0 | 110 to 1.3 | 3,540 to 2,856 |
| Three UDP senders | 529 to 0 | 2,312 to 1.0 | 261 to 134 |
| Twelve TCP streams | 0 to 0 | 6.7 to 1.3 | 7,794 to 5,685 |

The goal was a rise in p99 of under 1 ms. The median rises are 0.8, 1.2, 0.9, 0.6 and 0.9 ms, and two of the
15 runs rose by over 2 ms. The broadcaster's host misses it: a round trip passes that host twice, and each
time waits for one broadcast to 31 hosts.

A saturated worker now reads what it will drop and copies what it defers, so the flood gets less. For TCP
that is 27%, which is a real cost to a tenant that is alone on its host. The same runs gave 0.148 against
0.200 M frames/s per core for 35 TAP ports and 400 peers, and 12.6 against 14.2 for vhost-user. These
figures include the new lanes and moves, whose part was not separated. A deferred frame is one allocation
and one copy; a ring per port would remove the first.
