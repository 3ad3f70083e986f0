# An arrival epoch makes every worker wait for an overloaded one

Status: open. Severity 3. A documented limit that breaks P7.

**Cause.** Epochs are per host, not per peer, so `ArrivalOrder` holds back all of a worker's packets.

**Not attempted.** A worker would have to set aside only the packets of the peer that changed its owner. That needs an epoch for each peer in the classifier, and a queue
that backlog tokens and handovers account for.

**Test.** `tests/regression/adoption/arrival-epoch-delays-other-worker.py`, an expected failure, stops one worker for 1 s. A frame for the other waited as long, against 1 ms without a new epoch.

**Failed test.** An earlier script starved one of two workers of CPU time under a VXLAN flood, and took over a third host. It did not separate the trigger from the load: in one run a flow of the other worker
waited 6.7 s against 1.3 s with the flood alone, but in others the flood alone delayed it by up to 3.4 s, which was not traced.
