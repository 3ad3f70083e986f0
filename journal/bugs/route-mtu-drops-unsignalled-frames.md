# The route's MTU dropped frames that can get no reply

Found by an independent model tester of the [fix for the route's MTU](route-mtu-drops-silently.md). Full-size frames that are not IP, and IPv4 multicast with DF, were all dropped. Kernel VXLAN delivers them.

**Cause:** the new limit applied to every frame, but kernel VXLAN fragments the outer packet if it can send no ICMP error.

**Fix:** such a frame is sent, and the socket lets Linux fragment it at the route's MTU.

**Test:** `tests/regression/fast_path/route-mtu-drops-unsignalled-frames.py`.
