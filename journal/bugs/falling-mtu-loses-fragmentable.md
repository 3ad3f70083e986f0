# IPv4 without DF that is lost to a falling MTU and overtaken is not sent again

Status: fixed where frames have sequence numbers. Severity 2. Found by an independent model tester of tenants and guests. The frame got only a too-big event.

**Cause:** the receiver waited behind the gap, but the sender repeated the frame unchanged, and it was lost again.

**Fix:** a request names the largest packet that has arrived behind the gap. A larger frame that may be fragmented is retransmitted in control messages of under 576 bytes, from which the receiver
restores the packet. It keeps its number, digest and receipt, which IP fragments would not, and needs no measurement first. The sender measures the path meanwhile, and fragments later frames.

**Without sequence numbers, no fix keeps the order:** the sender learns of the loss a round trip later at best, when a smaller frame of the flow has already arrived. Toward 0.3.0, and
toward an adopted host in VXLAN, such a frame still gets the event.

**Cost:** a frame of 1,500 bytes takes four signed packets. That also applies after an outage if no frame as large follows the gap.

**Tests:** `RetransmissionTest.OvertakenPacketsWithoutDf…` and `SegmentsOfTwoPackets…`, `tests/regression/devices/falling-mtu-loses-fragmentable.py`.
