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
A frame that exceeds a fallen MTU is sent once more. In three alternating runs of bench/compare on an idle machine, the rates of commits 8fe968e and 19968de overlapped in vhost-64, vhost-size-mix, vhost-1400 and adopted-64.

**Second fix:** 21 of 4,000 seeds still failed with `--require-resend`. Three causes were removed:
- A restarted sender assumed that each path's digest was at its seed. It now takes the digest from a reply, until it has used the path.
- After a receiver's reboot, one copy of unknown fate made the sender refuse the whole gap. It now gives up only the copies from before it learned of the reboot.
- One frame that was lost twice changed the digest, and cost the rest of a gap of over 128 frames. A confirmed gap now needs no digest.

**Still open:** 15 of 4,000 seeds fail with `--require-resend`. A receiver that reboots around the outage cannot say which unacknowledged frames it had
delivered, and sending them again would repeat some. A second fault can keep a request unanswered for 500 ms. `--check-resend` excuses only these two cases.
After [six further fixes](partition-loses-frames-with-copies.md), it fails 1 of 3,000 seeds with only partitions and stage changes (386, [since fixed](unacknowledged-copies-outdate-digest.md)), and none of 4,000 with only dead paths and stage changes.
It is therefore not the default. The lab still excuses every frame that one of its rules drops.

**Tests:** `RetransmissionTest`, `tests/regression/record/k27-brief-outage-loss.py`. `simulation_outages` uses `--check-resend`, and `simulation_open_outage_loss` is an expected failure.
