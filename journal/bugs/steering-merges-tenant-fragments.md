# With receive packet steering, the fragments of two networks can meet in the host's kernel

Status: fixed. Severity 1. Found by a developer's review; no merged datagram was observed.

**Cause:** with `rps_cpus` set, the kernel handles a written frame later and on another CPU, so the lock around a datagram's writes orders nothing.

**Fix:** A port whose device has steering and is on no bridge writes the reassembled datagram, which is what a macvlan guest gets anyway.
Waiting between two ports' writes was rejected: a CPU's backlog can drop a fragment, and the others then stay for 30 s.

**Cost:** A packet socket on such a device sees one large frame. A new `rps_cpus` is noticed within a second.

**Above a bridge:** Steering on the bridge itself counts too. If the TAP device is its only port, the same fix applies. Other ports would drop the large frame, so beside them
the port writes fragments, and a rule keeps those from the bridge's own interface. A macvlan guest there loses multicast fragments, instead of getting another tenant's.

**Test:** `tests/regression/devices/steering-merges-tenant-fragments.py`, and `steering-merges-fragments-above-bridge.py` beside it.
