# DSCP in the outer header

## Problem

Kernel VXLAN with `tos inherit` copies each packet's DSCP. An underlay with priority queues is then FIFO
only per (path, DSCP). Drains, fences and the digests of large frames all assume that a path is FIFO: a
marker with DSCP 0 passes frames in a scavenger queue, and the lane switches before they arrive.

## Options

| Option | Result |
|---|---|
| Copy every value, and send one marker per value in use | A drain needs all replies, a fence may be lifted only by the last, and each digest must be kept per value. Every proof gains a dimension |
| Copy every value, and give markers the lowest priority | A host does not know the underlay's order, and weighted queues have none |
| **Give each listed value its own source ports** | A path has one DSCP for all its packets, so no proof changes, and a peer needs no capability |

Only the last was built. Underlays have four to eight queues, so six classes of two ports cover the usual plans and leave
four ports to the default. The list is empty by default, because it lets a tenant choose its priority.

The transmitter takes the DSCP from the source port alone. The class is otherwise only a preference in the choice of a path, and
that choice never affects order.

| Detail | Reason |
|---|---|
| A class may fall back to the default ports, but never the reverse | Two ports are both dead too often. Starved default traffic would otherwise move into the priority queue |
| The drop precedences of an AF class share a lane and one outer value | A policer marks one flow with several, and RFC 2597 forbids reordering them |
| A move names hash buckets, and a bucket is drained once its lane in every class is | The hosts of a move may have different lists |
| Another list begins a new epoch, whose fence waits out the packet lifetime | A port's DSCP changes, so the marker that lifts the fence could overtake the frames that the fence is for. A handover is refused |

The simulation has no DSCP. `tests/daemon/test_dscp.py` uses an HTB qdisc that slows one class.
A scratch build of the simulation gave four hosts different lists: 10,000 seeds had no loss, duplicate or reordering, and 4 late
frames. In three of them every port that the lane may use was slow while another class answered quickly, so the lane was fenced and
sent again several times.
