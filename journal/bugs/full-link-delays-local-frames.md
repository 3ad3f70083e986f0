# Local frames wait up to 1 s for a full Ethernet link

Status: fixed, except for [a bulk sender](full-link-delays-bulk-sender.md). Severity 3. A documented limit that broke P7.

**Observed.** Frames between two VMs of one host waited 888 to 1,009 ms after the uplink's driver had stopped.

**Cause.** A full link was backpressure for every port, until it counted as down.

**Fix.** The uplink stalls once a packet has waited 5 ms. Ports are then read again, except those that send to other hosts and have a backlog in their ring or 256 held frames,
or any that do while the worker holds 1 MiB. The longest delay was then 4.7 ms.

**Failed attempt.** Reading such a port too, up to its share of 8,192 frames, removed its delay but lost its backpressure: [slow-link-drops-frames](slow-link-drops-frames.md).
The present allowance counts the frames that are still held, and a link of 2 Mbit/s sends it before they expire.

**Cost.** A worker with waiting ports wakes every millisecond while the link is full.

**Tests.** `tests/regression/stress/full-link-delays-local-frames.py`, `full-link-delays-other-port.py`, `FullLink.*` and `EthernetTransmitter.AShortQueueStallsBeforeItDelaysPortsFor10Ms`.
