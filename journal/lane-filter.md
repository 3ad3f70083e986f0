# One filter for the fields of a lane's packets

## Problem

A flow changes between the classifier and a worker's socket, and the two gave its packets different fields. Three independent finds had that cause:
a bond split a flow by the hash, `pfifo_fast` reordered one by the priority, and a receiver joined two tenants' fragments that had one IP identification.

## Options

| Field | Option | Outcome |
|---|---|---|
| Priority | The classifier derives it from the DSCP, as a socket does | Not built. The order holds, but AF11 to AF41 would get `pfifo_fast`'s lowest band, unlike under kernel VXLAN |
| Priority | `IP_TOS` and then `SO_PRIORITY` as socket options | Not built. ECN changes with each packet, and `IP_TOS` resets the socket's route, and with it its transmit queue |
| Priority | `SO_PRIORITY` as a control message | Not built. Linux 6.1 and 6.12 lack it |
| Hash | The classifier uses the socket's | Impossible. Linux does not report it |
| Identification | An outer UDP checksum | Impossible for aggregates: no helper sets `SKB_GSO_UDP_TUNNEL_CSUM`. Mixing packets with and without one reorders a flow in GRO |
| Identification | A range for each tenant | Not built. A short range wraps sooner, which joins more fragments within a tenant |
| Identification | A shared counter in the classifier | Not built. Each of a worker's connected sockets would keep its own |
| All | **An egress filter on the uplink, which both senders pass** | Chosen |

With one counter for each peer, an identification repeats only after a wrap. Linux discards an incomplete packet once 64 other fragments have come from its source, so the risk is a wrap
that unfragmented packets drive. Packets over 1,500 bytes therefore have their own counter and range. Behind a link with that MTU, all of them are fragmented, and no identification can repeat in time.
Behind another MTU it can, after 31,744 packets, as it can after 65,536 under kernel VXLAN with `noudpcsum`.

The filter also replaces `overlay_queue` on a NIC with one queue and `fq_codel`, `fq_pie` or `cake`, which therefore needs no `clsact` qdisc and no `act_skbedit` any more.

## An operator's classes

The differential test then showed that a priority or a mark from the host's own rules reached the uplink on the bridged path, as under kernel VXLAN, but not through a relay. Clearing both in the classifier would have kept the order, and ended the operator's QoS.
So the classifier records them for each punted flow in an LRU map, and the filter restores them.

A first version recorded only frames with a class, for 2 s, from a global function. The test failed at once: after a rule's removal, punted frames kept its class. Each punt now writes or deletes the entry.
That code is inlined, because the frames of `overlay_ingress` and `overlay_bypass_bridge` already use the 512 bytes of stack.
