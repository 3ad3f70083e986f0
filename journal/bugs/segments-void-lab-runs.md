# The lab did not record frames that are repeated in segments

Status: fixed. Severity 3, in the lab. A consequence of [partition-loses-frames-with-copies](partition-loses-frames-with-copies.md), found by a run of all scenarios.

**Observed:** `underlay-faults.toml` was void in 6 of 8 runs beside other labs, with 2 to 12 "frames passed between hosts without a wire record".

**Cause:** A sender without a lease repeats a frame in control messages, which the recorder only counted. Nothing checked such a frame's tags, and it had no record if its original had not reached the fabric.

**Fix:** The recorder reassembles delivered segments, and records the packet like any other. 18 of 18 runs then passed.

**Test:** `FormatPromise.TagsOfAFrameInSegmentsAreChecked`.
