# A trunk's subport crossed into another network

Found at fb0903a8 by an independent model tester of cloud operations. With a VLAN device above a TAP port, 18 of 20 frames of network 200 arrived in network 300.

**Cause:** The bypass ran before Linux gives a tagged frame to its VLAN device, and sent it in the parent port's network.

**Fix:** The bypass takes no tagged frame, which also covers a VLAN device in another namespace. The parent's classifier drops the frames for a subport on every path, so `take-over` refuses a device above a port, and the host's error names a later one. Trunks are not served.

**Test:** `tests/regression/cloud/trunk-subport-crosses-networks.py`.
