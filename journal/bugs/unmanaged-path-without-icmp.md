# A narrow path to an unmanaged host that sends no ICMP loses packets without a signal

Status: fixed on the UDP uplink, which every adopted host has. Severity 2. The rest of [unmanaged-path-below-configured-mtu](unmanaged-path-below-configured-mtu.md).

**Cause:** `overlayd` set DF, and the kernel does not by default. The kernel delivered 5 of 5 packets, and `overlayd` none.

**Fix:** Frames for an unmanaged host have no DF. It is an option of the lane's socket, so a batch is grouped to change it at most twice for each lane, and it is restored before a handover.
A second socket for each lane was rejected, because it could get another transmit queue.

**Cost:** On a path that sends ICMP and drops fragments, the packets get no signal any more. That path already failed under kernel VXLAN without `df set`.
An adopted receiver now recognizes `overlayd` by its source ports alone, so a kernel whose `ip_local_port_range` includes them starts needless arrival epochs.

**Rejected:** Padded probes to the Geneve port would draw port-unreachable errors. Linux sends one of those a second, and a firewall none, so silence would not prove that a size is too big.

**Not changed:** The Ethernet uplinks still set DF. They have no IP identification, and never replace a kernel's device.

**Test:** `tests/regression/adoption/unmanaged-path-without-icmp.py`, `UdpUplinkTest.OnlyLeasedPacketsHaveDfInOneBatchAndAfterAHandover`.
