# The UDP uplink reorders a flow whenever the kernel has to resolve the next hop again

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** `ip link set eth0 down`, and `up` 0.3 s later, on a host whose VM sends about 3,000 frames/s in one flow. Any
event that removes the neighbor entry during a lease should do the same, such as `ip neighbor flush`.

**Observed:** in 8 of 20 and 7 of 20 flaps (2 of 2 runs), about 250 frames each arrived after a later frame of their flow. At 500 frames/s it happened too (126 frames).
In the flaps in which the first ARP request was lost, about 700 further frames were lost on the working link, in the kernel's
ARP queue (`unres_qlen_bytes`). No counter of overlayd has them.

**Cause** (inferred from the control and from the kernel's design, not traced): the kernel flushes its neighbors when the interface goes down; `arp_evict_nocarrier` (src/io/udp/kernel_settings.cc:58)
covers only a loss of carrier. The lease is still valid, so `Sender::send` keeps sending, and the packets collect in the ARP queue.
At the reply, `__neigh_update` marks the entry valid first and then sends the queue packet by packet, with the lock released. What
the worker sends meanwhile overtakes the rest of the queue. A marker or a lease request can overtake in the same way, so a drain
can be confirmed for a path that is not empty.

**Test:** `tests/regression/devices/udp-link-flap-reorder.py`, an expected failure.
