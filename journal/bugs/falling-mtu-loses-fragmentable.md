# IPv4 without DF that is lost to a falling MTU and overtaken is not sent again

Status: open. Its fix was undone. Severity 2. Found by an independent model tester of tenants and guests. The frame got only a too-big event.

**Cause:** the receiver waited behind the gap, but the sender repeated the frame unchanged, and it was lost again.

**Attempt, undone:** a request names the largest packet that has arrived behind the gap. A larger frame that may be fragmented is retransmitted in control messages of under 576 bytes, from which the receiver
restores the packet. It keeps its number, digest and receipt, which IP fragments would not, and needs no measurement first. The sender measures the path meanwhile, and fragments later frames.

**Without sequence numbers, no fix keeps the order:** the sender learns of the loss a round trip later at best, when a smaller frame of the flow has already arrived. Toward 0.3.0, and
toward an adopted host in VXLAN, such a frame still gets the event.

**Why it was undone:** it [joined the frames of two networks](spliced-segments-cross-networks.md), [multiplied random loss](segments-multiply-random-loss.md) and [stalled a fast stream](segments-stall-falling-mtu.md).
A stronger hash, a whole packet before the segments and a budget removed the first two and the loss of the third, but another tenant still waited twice as long.
That wait has remained without the segments, so those three changes are worth another attempt.

**Test:** `tests/regression/devices/falling-mtu-loses-fragmentable.py`, an expected failure.

**Since 0.5.0:** by default no frame has a number, and segments no longer exist. The script's datagram is a drop in the middle of a stream, which no repeat can put back in order.
One that nothing has overtaken is fenced at once, and sent again in fragments.

**With counts, still open.** The small datagram is delivered before any report can reach the sender, so a fix has to act before the loss. These were considered, and none was built:

| Option | Cost |
|---|---|
| Smaller frames wait until a large one without DF is acknowledged | One round trip for the last fragment of each datagram, and for all other tenants on the path. A stream of fragmented datagrams would send one in each round trip |
| The same, only on an idle path | It passes the script, but not a busy pair, and a classifier would have to punt these frames |
| A probe before each such frame | Four control packets for each, and the MTU can still fall between the two |
| Always fragment them to 1,200 bytes | It changes frames that fit |

**The first of them was then built, and failed.** A lane's smaller frames waited until its last large one without DF was drained. The script passed. In virtual time, at a round trip of 22 ms,
5,000 pairs of a large and a small datagram in one second delivered 89 frames instead of 9,892. A silent drop costs kernel VXLAN that datagram and all later ones of its size, so the change was not kept.
