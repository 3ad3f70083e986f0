# An AF_XDP host reorders a flow in which only some outer packets are fragmented

Status: fixed. Severity 2. Found by two independent model testers of ports and uplinks. Caused by the fix of [xdp-outer-fragments](xdp-outer-fragments.md).

**Cause:** fragments took the kernel and a UDP socket, and the flow's other packets the ring. Up to 122 of 2,000 datagrams were overtaken.

**Fix:** the XDP program redirects a first fragment with a tunnel port, and remembers its source and identification for the later ones. The worker reassembles them.
The host's own fragments still reach the kernel, and so does a datagram whose first fragment the underlay has delayed.

**Cost:** a map of 16,384 entries for each device. A handover keeps the attached program, so a host that came from 0.3.0 gets the fix with its next restart.
A NIC that hashes fragments to another queue than whole packets still reorders them, as it does for the kernel.

**Tests:** `tests/regression/devices/xdp-outer-fragments-reordered.py`, `tests/regression/devices/xdp-outer-fragments.py`.
