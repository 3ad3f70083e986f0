# Outage loses guest tunnel frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest has its own IP-in-IP or VXLAN tunnel with checksum offload. An outage of 1 s loses about 30 frames, with no fence. With `--late-offload`, 31 frames are sent again with an unfinished inner checksum. A falling MTU also gave signals for 5 delivered frames (one run, not in the script).

**Cause:** The classifier's record of a frame precedes its offloaded checksum, and `overlayd` masks or completes only that of the first transport header. The record cannot tell where another one is.

**Fix:** The classifier punts a frame with any other unfinished checksum. The relay reports its position, and the worker completes it before it records the frame. Such frames are therefore slower.

**Test:** `tests/regression/fast_path/outage-loses-guest-tunnel-frames.py`.
