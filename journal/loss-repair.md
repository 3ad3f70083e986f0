# Loss repair only on request

## The problem

Release 0.4.0 numbered every frame in reserved header bits, and repeated every drop. On a full link that hid congestion from the guests: drops rose to 29%, and a quiet
tenant's p99 from 18 to 222 ms. An underlay that filters those bits [cut a pair off unnoticed](bugs/reserved-bit-filter-goes-unnoticed.md).
At 1% random loss the same repairs gave cubic five times the goodput, so they were worth keeping for networks that ask.

## Options

| Option | Result |
|---|---|
| Move the 13-bit number into an option, and keep the reorder buffer | Not built. Its proof of a gap was the digest of all the path's frames, which one lost frame of another network breaks |
| Repair from the resend log's copies | Not built. That log frees everything before the path's last delivered frame, so a busy default tenant would free a quiet tenant's lost frame within 40 ms |
| Give such networks their own source ports | Not built. A change of the setting would move flows between lanes |
| A layer of its own, with a stream ID, 32-bit numbers, copies and acknowledgements | Chosen. It costs such a network a second copy of each frame |

The stream ID replaced the digest as proof, and the confirmation of a gap. "Discard every passed number" replaced the record of repeated frames. Repairs wait for a lease, which replaced segments.
A frame of a default network no longer advances a number, looks up its peer's position or writes it to the crash log. That gain was not measured by itself.

Three details follow from sharing a path with unnumbered frames:

- A held frame that another has overtaken adds to the path's digest, but does not become its last frame. Otherwise a fence would repeat the overtaking frame. Only the sender knows whether a repair is overtaken, so the option's type says so.
- A reply that names another network's frame as the last hides a lost numbered one. The sender therefore sends a notice with the next number.
- To stop repairs, the sender stops numbering. A flag "do not wait" was the first plan, but the receiver would then have discarded every frame that the underlay reorders.

Frames that a fence takes are sent again under new numbers, on another path. Their old numbers are fenced, and passed afterwards.

## The cells

`tests/regression/underlay/compare_systems.py`, with figures for **0.4.0 / default / loss_repair**. They are medians of three alternating runs of 5 s, on four CPUs of a shared
32-CPU machine. Its load average was 49 to 129 for the first three rows, and 42 to 72 for the others, which ran before the last fix below. The 81 runs before that fix had no duplicate and no reordered datagram.
The other 33 cells were not run.

| Cell | Goodput, Mbit/s | Link's drops, % | Quiet loss, % | Quiet p99, ms | Request p99, ms |
|---|---|---|---|---|---|
| 1% loss, no delay | 189 / 93 / 198 | | 0 / 1.6 / 0 | 7.1 / 78 / 6.3 | 8.8 / 210 / 5.9 |
| 1% loss, 4 ms | 158 / 29 / 173 | | 0.02 / 1.7 / 0.02 | 17 / 79 / 16 | 15 / 219 / 16 |
| 1% loss of the bulk tenant only, 4 ms, 8 streams | 200 / 157 / 200 | | 0 / 0 / 0 | 11 / 8.1 / 10 | 11 / 8.1 / 10 |
| Queue of 4 ms, beside plain TCP, which gets 55 / 80 / 84 | 129 / 104 / 100 | 9.5 / 1.6 / 1.8 | 0.02 / 0.02 / 0.02 | 9.7 / 7.7 / 8.7 | 9.8 / 7.7 / 8.3 |
| Queue of 50 ms, 8 streams | 183 / 183 / 182 | 8.7 / 0.08 / 1.1 | 0 / 0 / 0 | 111 / 50 / 84 | 111 / 50 / 88 |
| Queue of 50 ms, UDP at 1.5 times the link | 192 / 187 / 186 | 55 / 37 / 37 | 0.44 / 1.1 / 1.2 | 558 / 78 / 82 | 393 / 319 / 331 |
| pfifo 64, 1 stream | 125 / 177 / 174 | 21 / 0.13 / 0.15 | 0 / 0.07 / 0.09 | 25 / 7.1 / 5.7 | 25 / 7.3 / 5.1 |
| pfifo 256, 8 streams | 180 / 183 / 181 | 29 / 0.28 / 0.28 | 0.23 / 0.23 / 0.12 | 222 / 18 / 17 | 149 / 17 / 18 |
| Outage of 50 ms, 8 streams | 99 / 94 / 98 | 0.67 / 0.14 / 0.15 | 0.04 / 1.6 / 0 | 49 / 41 / 92 | 5.8 / 7.2 / 6.7 |

At 1% and 4 ms, the runs of 0.4.0 had 142, 158 and 170 Mbit/s, and those of `loss_repair` 173, 185 and 136. After a brief outage its quiet p99 is twice that of 0.4.0, probably because of the pacing.

## Failures and wrong guesses

- **Two remembered streams were too few.** In simulation seed 89, late markers of two earlier processes evicted the live stream, whose receiver then asked for delivered frames. It now keeps four,
  and a sender repairs nothing for a receiver that claims no position on a path that it has acknowledged.
- **Repairs resumed under a backlog.** One second after an outage they hid the losses of the paced release, and the quiet tenant lost 20 to 1,722 frames in 8 of 8 runs. By default it lost 0 or 1 in four runs, and 345 in one that shared its CPUs with two other fleets.
  A backlog now prolongs a stop, and four runs lost 0, 0, 17 and 1.
- **The base round trip outlived an idle period.** After a cell without delay, a delay of 4 ms looked like a standing queue, and cubic got 28 Mbit/s. A pair now forgets the base after 2 s without a reply.
- **A share of 1/32 was the first guess.** By calculation it could not carry the 10% loss of `repeated-requests-exhaust-budget`, so it is 1/16, and a repeated request costs nothing.

## What remains

- The default's quiet p99 of about 80 ms in the table was [a pause for single drops](bugs/random-loss-pauses-lanes.md). It is now about 4 ms, but two drops in a row can still pause a path for 110 ms.
- A route that gets longer under traffic, within 2 s of recurring losses, looks like a queue. Repairs then stop for up to 60 s.
- A queue of under 1 ms is invisible, and so is one that was full before the pair began. Only the budget limits repairs there, to about 6% of the traffic.
- The budget is for each worker and peer, not for each source port.
- A sender that takes over from 0.4.0 cannot fill its receiver's open gaps, because that needs reserved bits. In `upgrade-loses-numbered-frames`, 18 and 19 frames that the underlay had dropped stayed lost. A receiver that takes over fills them.
