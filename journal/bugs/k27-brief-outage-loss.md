# K27: frames that are sent into an outage of 50 ms are not sent again

Status: fixed, except [toward an adopted host in VXLAN](adopted-receiver-outage-loss.md) and under stacked faults. Severity 2. Found by an independent model tester of a whole cluster under load.

**How it showed:** three partitions of 50 ms under 500 frames/s lost 78 to 81 of about 2,830 frames.

**Cause:** the lanes pause only after 110 ms. The first frame after a shorter outage was delivered at once, and the lost ones could then only have been reordered.

**Fix:** frames and markers carry a sequence number for each path. `ReorderBuffer` holds what follows a gap and requests the missing frames, so the rest of the protocol sees a path that
is slower for a round trip. The request has the receiver's digest, and the sender answers only if that equals the sum of exactly the earlier frames.

**Where the number is:** in 14 bits that RFC 7348 and RFC 8926 reserve, which departs from their "must be zero", between managed hosts of this release only. An option would lower the MTU and
VXLAN has none. A control packet before each batch would double the packets of a sparse pair. A number in a MAC address would make 0.3.0 drop frames, whereas it ignores reserved bits.
The lab's header check and the tshark test now accept those bits on tenant frames, and no others.

**Failed attempts, in the simulation:**
- Filling a gap with any frame of the right number reordered frames in 40 of 3,000 seeds: a restarted sender's frames passed its predecessor's. A gap is now filled only after the sender has confirmed it.
- A receiver that had just started held frames for numbers that it could not know, and a fence discarded held frames. Both lost frames. It now holds only after a lease reply, and a fence request releases them.

**Cost:** a loss delays its path's later frames by a round trip, or by 500 ms if the sender is silent, and a crash of the receiver in that time can lose them. `overlayd gate` also waits for VXLAN leases.
A frame that exceeds a fallen MTU is sent once more. Throughput was not measured.

**Still open:** with `--require-resend`, 20 of 4,000 seeds fail, against 57 of 1,000 before. In most, a host rebooted, restarted or changed its workers shortly before or during the outage, so that the digests
differ. In others a second fault kept the request from the sender for 500 ms. A few are not traced. The default run therefore still excuses frames that the underlay drops.

**Tests:** `RetransmissionTest`, `tests/regression/record/k27-brief-outage-loss.py`. `simulation_open_outage_loss` is an expected failure.
