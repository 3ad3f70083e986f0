# A congestion backoff outlasts its cause, and held frames are late or time out

Status: fixed. Severity 2. Found by the simulation: seeds 14395 (`--faults partition,black-hole,mtu,mtu-dip,move,replay,handover,control-loss,stage,delay`)
and 300453 (`--faults partition,pause,stage`) at c610ff9.

**Observed.** A host sent a peer no request for 2 s, although a partition had ended. One frame was 0.2 s overdue, and another timed out.

**Cause.** Late replies of two peers, after a pause or a delay, count as congestion for 3 s. The backoff then suppressed the only requests that could have shown its end.

**Fix.** A request for which frames wait is repeated in spite of that backoff: every 200 ms for a peer, and every 100 ms for all peers of a worker.

A first attempt polled only a peer that had sent a request. It changed nothing, because that needs an earlier timeout, and the first one took 2 s.

**Cost.** Up to 20 more packets a second for each worker under congestion.

**Test.** `simulation_stale_congestion`.
