# K15: `take-over` reorders frames if a slow path drops the TCP probes

Status: fixed for paths that are up to 128 ms slower. Severity 2. Found by an independent model tester of adoption.

**Trigger:** Odd source ports from h1 to h2 take a 60 ms path that drops TCP. h1 is adopted with the default options while its guest sends 32 UDP flows.

**Observed:** `take-over` exits 0, and 15 to 16 frames are reordered, in 3 of 3 runs.

**Cause:** The spread comes only from the probes that are answered (journal/bugs/known-k15-path-delay-spread.md). About half get no reply here, which the command could take as a reason to refuse or to hold longer.

**Test:** `tests/regression/adoption/k15-slow-path-drops-probes.py`, `tests/regression/adoption/unmeasured-path-hold.py`.

**Fix:** If a peer answers some probes or an ICMP echo, but leaves a source port unanswered, the spread is at least 128 ms. That exceeds the 110 ms after which
overlayd takes a path for dead. The probes' timeout of 512 ms was rejected, because the gate would then overflow above 64,000 packets a second.

**Cost:** Behind a firewall that drops the probes, or with a dead path to a live peer, an owner change holds traffic for 128 ms instead of 4, and the gate overflows
above 250,000 packets a second. `--path-delay-spread-us` shortens it.
