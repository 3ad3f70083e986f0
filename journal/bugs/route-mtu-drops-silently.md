# The MTU of the route to an unmanaged host was ignored

Found at fb0903a8 by an independent model tester of the fast path. With `mtu 1500` on the route, 0 of 100 large datagrams arrived, and the guest got no signal. Kernel VXLAN signals, and delivered 98.

**Cause:** The classifier and the workers used the device's MTU, and no probe measures the path to an unmanaged host.

**Fix:** `NextHopTable` reads each route's MTU, also with `fast_path = false`, and the workers limit unleased packets by it. The guest then gets its signal.

**Test:** `tests/regression/fast_path/route-mtu-drops-silently.py`.
