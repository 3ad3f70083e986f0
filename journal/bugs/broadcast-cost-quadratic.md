# An adopted bridge with 200 guests carries only about 20 broadcasts a second

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** 200 guests of one network on one host. A remote guest sends 100 broadcasts a second for 5 s.

**Cause:** overlayd writes one copy for each local VM (src/datapath/pipeline.cc:370-383), the bridge floods each to all ports, and the classifier drops all
but one (src/bridge/steering.bpf.cc:457): 40,000 clones for one broadcast.

**Test:** `tests/regression/adoption/broadcast-cost-quadratic.py`, an expected failure.
