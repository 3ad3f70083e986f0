# A macvlan uplink loses aggregates

Status: fixed. Severity 1. Found at 04e7c799 by an independent model tester of the datapath's fixes. It is a regression of efe6ecae: release 0.5.0 passes.

**Trigger:** A managed host that is not adopted has a macvlan uplink, and a peer has one on the same parent.

**Observed:** None of 100 datagrams that a guest of a kernel VXLAN host sends with `UDP_SEGMENT` arrives. They count as `drop_malformed` and `drop_unknown_source`, so their payload is read as tunnel headers.
From an adopted host, 60 to 70 arrive, and TCP falls from 10 MB/s to 0.35 MB/s.

**Cause:** `find_link_type` (src/io/udp/virtual_link.cc) took every device but veth, netkit and virtio-net for a wire. `finish_packets` then split neither a UDP aggregate under `kRun` nor a TCP aggregate under `kWirePackets`.

**Fix:** only the devices that are known to be wires count as such, and any other as virtual.

**Test:** `tests/regression/fast_path/macvlan-uplink-loses-aggregates.py`.
