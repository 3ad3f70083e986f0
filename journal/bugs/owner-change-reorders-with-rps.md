# `take-over` and `hand-back` reorder a flow if the uplink has receive packet steering

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** the host's uplink has `rps_cpus` set, an ordinary tuning. One flow of about 20,000 frames/s arrives from an unmanaged
host while the two commands alternate 25 times.

**Cause:** `Gate::release_packet` assumes that "the write returns after the classifier has passed the packet to its owner"
(src/adopt/gate.cc:78), and opens the gate once the counts match (lines 107-109). With RPS, the redirect to the uplink's ingress
(src/bridge/steering.bpf.cc:137) only appends the packet to another CPU's backlog. Newer packets that are already in that backlog find
the gate open, and pass first.

**Test:** `tests/regression/adoption/owner-change-reorders-with-rps.py`, an expected failure.
