# VXLAN that arrives on a new device is dropped

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** After routing had moved VXLAN to another device, 0 of 20 frames arrived, and the host had no error.

**Fix:** [The socket lookup](../socket-redirect.md) redirects packets of any device, and `overlayd` attaches the classifier to that device.

**A device without an Ethernet header** cannot get the classifier, and the packets that GRO merged there were lost for good. `overlayd` now turns its GRO off. `late-ip-device-keeps-gro.py` checks that. The loss itself was not reproduced: a TCP stream through an IP-in-IP tunnel on Linux 6.1 also arrived with release 0.5.0.

**Still open:** on either kind of device, the packets that GRO merges between the first packet and that reaction are lost.

**Test:** `tests/regression/adoption/late-uplink-drops-vxlan.py`.
