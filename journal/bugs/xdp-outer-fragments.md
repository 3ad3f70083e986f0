# An AF_XDP host lost tunnel packets that arrived as IP fragments

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** kernel VXLAN without DF sent through a router with a smaller MTU. All full-size datagrams were lost, with no counter.

**Cause:** the XDP program passes fragments to the kernel, which had no socket on the tunnel ports.

**Fix:** `FallbackSocket` is a UDP socket on each tunnel port of the interface, and one more link of the adapter. Backlog tokens and
handovers cover it. Reassembly in the worker was rejected: a later fragment has no port, so the program would take the host's own fragments too.

**Cost:** one system call per format for each backlog token. It caused [xdp-outer-fragments-reordered](xdp-outer-fragments-reordered.md).
If another program has the port, it still gets those packets, and `overlayd` logs a warning.

**Tests:** `tests/regression/devices/xdp-outer-fragments.py`, `KernelUplinkTest.FragmentedPacketsSurviveAHandoverAndAreCoveredByAToken`.
