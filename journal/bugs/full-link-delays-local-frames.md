# Local frames wait up to 1 s for a full Ethernet link

Status: open for a guest that also sends to other hosts. Severity 3. A documented limit that broke P7.

**Observed.** Frames between two VMs of one host waited 888 to 1,009 ms after the uplink's driver had stopped.

**Cause.** A full link was backpressure for every port, until it counted as down.

**Fix.** The uplink stalls once a packet has waited 5 ms. Ports are then read again, except those whose last batch had frames for other hosts. The longest delay of another port was then 4.5 ms.

**Failed attempt.** Reading such a port too, up to its share of 8,192 frames, removed its delay but lost its backpressure: [slow-link-drops-frames](slow-link-drops-frames.md).

**Cost.** A worker with waiting ports wakes every millisecond while the link is full.

**Tests.** `tests/regression/stress/full-link-delays-local-frames.py` is an expected failure. The fixed part has `full-link-delays-other-port.py` and `EthernetTransmitter.AShortQueueStallsBeforeItDelaysPortsFor10Ms`.
