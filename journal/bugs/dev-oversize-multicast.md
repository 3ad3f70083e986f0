# Behind a VXLAN device with `dev`, oversize multicast gets no signal

Status: fixed. Severity 2. The rest of [known-k10-dev-oversize](known-k10-dev-oversize.md), found by the model that fixed that.

**Trigger:** A frame exceeds that device's MTU, and is multicast, is from a shared or unlisted address, or its bridge has a gateway.

**Cause:** The classifier took the frame from the bridge in order to signal it, so it left alone those that a local guest might get.

**Fix:** overlayd gets a clone, and signals it if a receiver is on another host. The frame itself goes on to the local guests.

**Cost:** One clone of each oversize multicast frame, and of each oversize frame for a shared address. An IPv4 packet without DF is still refused, not fragmented.

**Test:** `tests/regression/adoption/dev-oversize-multicast.py`.
