# DSCP in the outer header

Not built: the outer DSCP is always 0. This is the design that would keep P3.

## Problem

Kernel VXLAN with `tos inherit` copies each packet's DSCP. An underlay with priority queues is then FIFO
only per (path, DSCP). Drains, fences and the digests of large frames all assume that a path is FIFO: a
marker with DSCP 0 passes frames in a scavenger queue, and the lane switches before they arrive.

## Options

| Option | Result |
|---|---|
| Copy every value, and send one marker per value in use | A drain needs all replies, a fence may be lifted only by the last, and each digest must be kept per value. Every proof gains a dimension |
| Copy every value, and give markers the lowest priority | A host does not know the underlay's order, and weighted queues have none |
| **Give each listed value its own source ports** | A path has one DSCP for all its packets, so no proof changes. Few values fit 16 ports |

Underlays have four to eight queues, so four classes beside the default cover
the usual plans. The list must be empty by default, because it lets a tenant choose its priority.

## What else would have to change

- A restart with another list gives a port another DSCP, so no marker follows the earlier frames. That
  must begin a new epoch which waits out the packet lifetime, and a handover must refuse it.
- Moves drain lane by lane, and assume that a flow has the same lane on every host. A host with classes
  must report its lanes only when all are drained.
