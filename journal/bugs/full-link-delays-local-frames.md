# Local frames wait up to 1 s for a full Ethernet link

Status: fixed. Severity 3. A documented limit that broke P7.

**Observed.** Frames between two VMs of one host waited 888 to 1,009 ms after the uplink's driver had stopped.

**Cause.** A full link was backpressure for every port, until it counted as down.

**Fix.** The uplink stalls once a packet has waited 5 ms, so frames for other hosts go to the hold queues. Ports are then read again, except those that send to other hosts
in full batches or have used their share of 8,192 frames. A bulk sender thus keeps its backpressure. The longest delay was then 5.6 ms.

**Not fixed.** The local frames of such a bulk sender still wait behind its other frames, in its own ring.

**Cost.** A worker with waiting ports wakes every millisecond while the link is full.

**Tests.** `tests/regression/stress/full-link-delays-local-frames.py` and `EthernetTransmitter.AShortQueueStallsBeforeItDelaysPortsFor10Ms`.
