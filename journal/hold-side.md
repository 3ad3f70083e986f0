# Which side holds frames during a switch

## Problem

A lane that never pauses cannot be drained for free. Somebody has to hold the new path's frames until
the old path is empty, and that hold is the extra delay that tenants see.

## Options

- **Sender.** It holds frames, sends a marker down the old path and switches on the reply. The hold is
  one round trip.
- **Receiver** (commit 2e999a9). The sender first has the receiver arm a hold for the new path, then
  switches at once and sends an end marker down the old path. The hold is only how much slower the old
  path is. The arming has to be acknowledged beforehand, because VXLAN has no bit that could mark the
  first new frames of a rollback.

## Measurement

`tests/hold/hold_comparison.cc` in that commit runs two engines in virtual time: one flow at 100,000
frames/s, each path's delay drawn at random, 300 switches per row. Extra delay is arrival less send time
less the path's own delay, over frames within 50 ms of the switch.

| Paths | Fault | Sender p99.9 / max | Receiver p99.9 / max | Switches that reordered, sender / receiver |
|---|---|---|---|---|
| 50-500 µs | none | 410 / 830 µs | 50 / 420 µs | 0 / 0 |
| 1-10 ms | none | 11.96 / 16.55 ms | 5.57 / 8.40 ms | 0 / 0 |
| 50-500 µs | 20% of control packets lost | 500 / 10,520 µs | 0 / 420 µs | 0 / 0 |
| 1-10 ms | 20% of control packets lost | 15.41 / 25.58 ms | 5.51 / 8.40 ms | 0 / 0 |
| 50-500 µs | receiver restarts at the switch | 410 / 830 µs | 0 / 0 µs | 0 / **131** |
| 1-10 ms | receiver restarts at the switch | 11.96 / 16.55 ms | 0 / 2.75 ms | 0 / **138** |

## Decision

The sender holds. The receiver's design is at the floor, and about twice as good on long paths, but its
order depends on state in a process that can crash: a restarted receiver delivers the new path's frames
ahead of the old path's. The restart in the test takes no time, which is the worst case. A real one takes
tens of milliseconds, so the failure needs a path that slow, but a delay jump supplies one. The sender's
design is within the 1 ms goal on data-center paths and needs nothing from the receiver but a reply.

A restarted receiver could ask each sender about switches in progress before it delivers anything. That
would add a round trip to every pair after every restart and a second ordering mechanism, to save 0.4 ms
once per lane.

## Wrong guesses

- We expected marker loss to hurt the receiver's design more, since it cannot resume on the old path. It
  did not: four copies of the end marker almost never all vanish, while the sender's design also needs a
  reply and measures its budget from round trips that included a retransmission.
- The receiver's design also let a lane switch while large frames on the old path were unconfirmed, and
  lost one frame in 900 simulation seeds. We did not trace that failure.

## Again, with a runtime record

The receiver's hold was rejected for its restart, so the same comparison was run with the armed holds kept across it, as the
runtime record would. The held frames were dropped with the process.

| Paths | Receiver p99.9 / max | Switches that reordered | Before |
|---|---|---|---|
| 50-500 µs | 50 / 420 µs | 0 of 300 | 131 |
| 1-10 ms | 5.57 / 8.40 ms | 0 of 300 | 138 |

So the record does remove that objection. The restart came 10 µs after the switch, when no frame was held yet, so the run does not
show how many a later crash would lose. The sender still holds, for three other reasons:

- A receiver cannot resume on the old path. When its memory fills it must drop, which is what the switch may never do.
- Lanes now share paths, and a receiver cannot tell their frames apart, so one lane's hold would stop the others.
- Dead paths, small paths and moves need the sender's hold anyway. The receiver's would be a second mechanism.
