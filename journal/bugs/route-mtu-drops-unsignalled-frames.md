# A route's MTU drops frames that get no ICMP error

Status: open. Severity 2. Found at 04e7c799 by an independent model tester of the datapath's fixes. It is a regression of 55d82013: release 0.5.0 passes.

**Trigger:** An adopted host's route to an unmanaged peer has `mtu 1500`. A guest sends full-size frames that are not IP, or IPv4 multicast with DF.

**Observed:** None arrives, and the guest gets no reply. Kernel VXLAN fragments their outer packets, and delivers all.

**Cause:** `UnleasedMtu::get_limit` (src/protocol/adopted/unleased_mtu.h) applies the route's MTU to every frame.

**Test:** `tests/regression/fast_path/route-mtu-drops-unsignalled-frames.py`.
