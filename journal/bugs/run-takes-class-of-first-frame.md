# A run takes the class of its first frame

Status: fixed. Severity 2. Found at 04e7c799 by an independent model tester of the datapath's fixes. It is a regression of bf20bdb7: release 0.5.0 ignores the class, and keeps the order.

**Trigger:** A bridge rule sets the priority by UDP port, and the uplink has HTB. A guest on the slow path sends frames of one size in flows of both classes.

**Observed:** 139 to 297 of 960 frames are reordered within their flows. None is with `segmentation_offload = false`.

**Cause:** `Sender::count_segments` (src/io/udp/sender.cc) joins frames of different classes into one `UDP_SEGMENT` message. `select_class` (src/bridge/fast_path/lane_packets.bpf.cc) reads only its first frame.

**Fix:** On a host that shares VXLAN's port, a run has only the frames of one flow. That shortens the runs of many small flows with `fast_path = false`. The cost was not measured.

**Test:** `tests/regression/fast_path/run-takes-class-of-first-frame.py`.
