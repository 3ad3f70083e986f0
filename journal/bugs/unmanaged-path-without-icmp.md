# A narrow path to an unmanaged host that sends no ICMP loses packets without a signal

Status: open, with no attempt in code. Severity 2. The rest of [unmanaged-path-below-configured-mtu](unmanaged-path-below-configured-mtu.md). The host's `underlay_mtu` avoids it.

**Considered:** Packets without DF would be fragmented, as the kernel's are. But an adopted receiver tells `overlayd`'s packets from a kernel's by DF, to keep their order.
Padded probes to the Geneve port would draw port-unreachable errors. Linux sends one of those a second, and a firewall none, so silence would not prove that a size is too big.

**Test:** `tests/regression/adoption/unmanaged-path-without-icmp.py`, an expected failure.
