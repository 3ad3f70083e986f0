# A frame is sent again only behind a fence

## Problem

By default no frame has a number, so a receiver cannot recognize a repeat. Release 0.4.0 sent frames again on two kinds of evidence, and a route that gets shorter defeats both:

- A marker did not find the path's last frames. It may only have overtaken them.
- The path was fenced. The marker that lifts the fence overtakes them too, often 1 ms later.

Without numbers, `adopted-receiver-detour-repeats-frames` repeated 10 of 10 frames, and `long-route-change-repeats-frames` 149 of 240.

## Options

| Option | Verdict |
|---|---|
| Never send an unnumbered frame again | Every fence of a slow path would lose frames that the underlay delivers. Not built |
| The receiver remembers the hashes of repeated frames | It needs thousands of hashes in reliable messages and in the crash log, and an announcement for each identical frame of a guest. Neither 0.4.0 nor a classifier could take part. Not built |
| A second set of source ports | Operators would have to open them. Not built |
| Keep the fence for 2 s, and wait | A busy pair would stop for 2 s after each outage. Not built |
| **Keep the fence for 2 s, and leave one port spare** | Chosen |

A marker that misses frames now only causes a fence request. A path whose frames are sent again is in *quarantine* until its last frame is 2.04 s old: no marker lifts its fence, and its lanes take another port.
The receiver keeps fences in its runtime record and the sender its quarantines, so a restart of either changes nothing. A receiver of release 0.4.0 needs no change.

This deleted the repeat on a marker's evidence, and the tracking of each pair's peak round trip, which only made that repeat less often wrong.

## Cost

- A busy pair uses 15 ports instead of 16, and one port for up to 2 s after an outage.
- A repeat takes one more round trip, and another if the new path must be measured.
- If a second outage of a busy pair ends within 2 s of the start of the first, no port is left. What it dropped was first given up, and the pair now [waits](bugs/dead-spare-port-loses-outage.md).
- Losses without an outage quarantine at most four ports, and repeat a frame once. Further ones are left to the guests.

## Results

| Script | Before | After |
|---|---|---|
| `adopted-receiver-detour-repeats-frames` | 10 of 10 repeated | 0 of 10 |
| `long-route-change-repeats-frames` | 149 of 240 | 0 of 240, with 156 sent again |

## Wrong first versions

- The search for a wider path chose a quarantined one, and frames waited for it. So did a lane whose other ports had all missed a marker, because nothing tested them again.
- A frame over a fallen MTU waited 110 ms for its fence, and the next frames overtook it: 23 of 500 were lost. Such a fence is now requested at once, and the receiver does not require that the path was silent.
- A new epoch waited for the quarantines of the last one, which stopped all frames. Each worker now inherits those of its own ports.
- A frame between 6 and 6.5 s old was reported missing, but its path was no longer suspect and got no fence. The lane waited until the copy expired.

## Beyond 2 s

An original that outlives the quarantine arrives twice if a marker has overtaken it, or if the receiver has lost its fences to a [reboot](bugs/late-frame-repeated-after-reboot.md) or a [hand-back](bugs/k7-late-frame-repeated-after-hand-back.md).
