# A narrow path to an unmanaged host that sends no ICMP loses packets without a signal

Status: open. Severity 2. The rest of [unmanaged-path-below-configured-mtu](unmanaged-path-below-configured-mtu.md). The host's `underlay_mtu` avoids it.

**Considered:** Packets without DF would be fragmented, as the kernel's are. But an adopted receiver tells `overlayd`'s packets from a kernel's by DF, to keep their order.
Padded probes to the Geneve port would draw port-unreachable errors. Linux sends one of those a second, and a firewall none, so silence would not prove that a size is too big.

**Attempt, not kept:** The UDP uplink cleared DF on packets of over 576 bytes for unmanaged hosts. The script then got 5 of 5 replies. But on a path that sends ICMP and drops fragments,
5 packets got no reply and no signal, where all 5 now get their signal. It trades one silent loss for another, and still has the problem of the receiver's order, which was not measured.

**Test:** `tests/regression/adoption/unmanaged-path-without-icmp.py`, an expected failure.
