# K27: frames that are sent into an outage of 50 ms are not sent again

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger:** Three partitions of 50 ms between two managed hosts, under 500 frames/s.

**Observed:** 78 to 81 of about 2,830 frames are lost, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The lanes pause only after 110 ms, and a frame that a later one has overtaken is not repeated (journal/bugs/k27-short-partition-loss.md, Still lost).

**In the simulation:** with `--require-resend`, 57 of seeds 1 to 1,000 lose a frame. For the first such frame of each:

| Seeds | Cause |
|---|---|
| 52 | This bug: a later frame passed on the same path, 1 to 134 ms after the drop |
| 5 (8, 375, 532, 849, 890) | The receiver restarted during the outage: [restart-in-outage-loses-frames](restart-in-outage-loses-frames.md) |

**Why no fix was made:** the first frame after the outage can reach the receiver before the sender can know of the outage. Once it is delivered, the lost
frames of its flow could only be reordered. So the receiver would have to hold it, and needs a sequence number in every frame to see the gap. RFC 7348 requires VXLAN's
reserved bits to be zero, and a full-size frame cannot grow. A sender that waits for an acknowledgement before each frame would carry one frame per lane and round trip.

**Not tried:** a sequence number hidden in a MAC address, as aliases are, with a receive window. That is a reliable transport, in which any random loss delays all tenants of a lane.

**Review:** an independent model reviewer found that this shows a cost, not that no fix exists. Geneve could also carry the number in an option.

**Test:** `tests/regression/record/k27-brief-outage-loss.py`, an expected failure.
