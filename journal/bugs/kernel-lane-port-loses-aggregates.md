# Kernel VXLAN's aggregates from a lane's port are lost

Status: fixed. Severity 2. Found at 04e7c799 by an independent model tester of the datapath's fixes. It is a regression of efe6ecae: release 0.5.0 passes.

**Trigger:** A managed host that is not adopted has a veth uplink. A kernel VXLAN peer sends a flow from a port in 61440-61567, as it can with `srcport 49152 65535` or a wide `ip_local_port_range`.

**Observed:** None of 100 datagrams that are sent with `UDP_SEGMENT` arrives, and their payload is read as tunnel headers. TCP falls from 15 MB/s to 0.3 MB/s.

**Cause:** `Receiver::get_framing` (src/io/udp/receiver.cc) took such a port as proof of an `overlayd`, and selected `kWirePackets`.

**Fix:** where the tables say that the sender may be a kernel, the second tunnel header decides for these ports, as in 0.5.0. See [what remains](../message-framing.md).

**Test:** `tests/regression/fast_path/kernel-lane-port-loses-aggregates.py`.
