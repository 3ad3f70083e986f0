# Outage loses guest tunnel frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest has its own IP-in-IP or VXLAN tunnel with checksum offload. An outage of 1 s loses about 30 frames, with no fence. With `--late-offload`, 31 frames are sent again with an unfinished inner checksum. A falling MTU also gave signals for 5 delivered frames (one run, not in the script).

**Likely cause:** The record precedes the checksum, and only the first transport header's is masked or completed (src/wire/frame_sample.cc:49, 126; src/datapath/peer_frames.cc:302). Confirmed by the control.

**Test:** `tests/regression/fast_path/outage-loses-guest-tunnel-frames.py`.
