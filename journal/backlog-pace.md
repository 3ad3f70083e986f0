# The pace of a backlog

## Problem

After an outage of 3 s, release 0.4.0 sent its backlog in windows of 1,024 frames, at 2 Gbit/s into a link of 200 Mbit/s. The link dropped most of it, and hundreds of other tenants' later frames.
A lane was one queue for all networks, so a quiet tenant waited behind the bulk one.

## Decision

One held frame leaves for each that a guest adds, which is the load that kernel VXLAN would offer. Everything beyond that is a background transfer: `ReleaseWindow` sizes each window by the round trip of the request behind it.
Each network has its own queue in a lane, and networks take turns. Frames that have waited under 10 ms, as in most format switches, are not paced. Neither are those for an unmanaged host, which does not reply.

A fixed rate was not built, because no rate suits both 200 Mbit/s and 25 Gbit/s. Neither was control by loss alone, which drops the bystanders' frames in order to learn the capacity.

| `heal-burst-drops-other-tenants`, probes sent after the outage | 0.4.0, three runs | Now, one run on a loaded machine |
|---|---|---|
| Lost by the quiet tenant | 443-577 | 0 |
| Lost by a tenant of kernel VXLAN hosts | 246-301 | 1 |
| The quiet tenant's slowest | up to 3.6 s | 0.25 s |

With `loss_repair`, whose repairs have their own pace, the two tenants lost 17 and 6 probes. With a target of up to 25 ms they had lost 125 and 55.

In virtual time, `BacklogTest` has a queue of 256 packets. Release 0.4.0 overflowed it by about 7,000 packets after an outage of 1 s, and now none is dropped.

## What failed

| Version | Result |
|---|---|
| A first window in proportion to the held rate alone | At a round trip of 1.8 s, frames were still held 7 s later. The first window is now at least 8,000 frames/s |
| A fixed target of 4 ms | Hosts whose round trip varies by 20 ms stayed at the smallest window. The target now follows that variation, up to 8 ms |
| The smoothed round trip as the target | At 40 ms it exceeded the queue, which dropped 4,972 packets |
| Only the sample of the window's own request | That request waits for an earlier one's reply, and the queue is gone by then: 102 packets dropped. The largest sample counts |
| Halving down to 8 frames | A route that got 29 ms longer looked like a queue. The floor is now 1,000 frames/s, and a delay of 500 ms becomes the new base |
| A turn for each network, used or not | The turns that a full window refused always ended at the same network. A bulk flow in one lane then took every turn, and the quiet tenant waited 5.3 s |
| Lost frames were put first by moving the whole queue behind them | With 43,000 frames that probably stalled the worker, whose guests then sent a burst: peaks of 630 to 690 Mbit/s over 10 ms. With three fleets on four CPUs, two of three runs failed, and lost 44 and 60 probes. They are now inserted at the front, and three such runs passed, the one with `loss_repair` only just (17 of 20) |
| No extension of the hold pool | It shrank to its base size while the backlog was still leaving, and evicted 440 frames |

## Cost

A tenant that uses most of a link keeps its delay until the spare capacity has carried its backlog. Its frames still expire after 6.5 s.

## A backlog drained too slowly under random loss or at a long round trip

`scenarios/lossy-switch-overflows-hold.toml` lost frames inside the sender (66,570 in one of two runs), which release 0.4.0 does not. The causes were in `ReleaseWindow::resize_window`:

1. A window with a loss never grows, and at 8% loss nearly every window has one. Each reply timeout or delayed reply halves the size, so it only falls.
2. While the guest sends, one frame leaves for each that it adds, which hides the small window. When it stops, the rest leaves through that window and expires.
   In virtual time, at 64,000 frames/s, 24 ms and 8% loss, an outage of 1.8 s ended with 99,560 to 102,870 expired frames.
3. A window takes two round trips. Over 250 ms, each one therefore exceeds `kBaseRoundTripTimeout` and resets the size, even without queue delay.
   A trace of `scenarios/switch-overflows-hold.toml` showed a constant 4,000 frames/s.

The fix lets a window with loss but no queue delay double up to the rate at which the frames were held, and resets the size only after a congested reply. No frame expired in virtual time.
It was at first rejected: `heal-burst-drops-other-tenants-with-repair` passed 2 of 11 runs of its four versions, against 5 of 6 without it, at load averages of 107 to 188.
The cause of that difference is unknown. Removing a rule that exempted frames over 5 s old from the window did not remove it.
At a load of 40 to 70, with six CPUs for each fleet and raised priority, it then passed 6 of 6 (0 to 7 probes lost) and 3 of 3 without `loss_repair`, against 2 of 3 without the fix.
It was adopted for that, and because a loss inside the sender by default is worse.
Two of its runs of the lossy scenario still broke P7, with delays of 5.8 s and 2.5 s. In traces, the backlog's age grew while full windows left, so its lane was probably blocked between them.

The number of held frames divided by the first frame's age overestimates the held rate, by a factor of 7 in one trace, probably because a lost frame at the front is younger than those behind it.
