# With a full etcd, `finalize` and `rollout plan` exit 3 and blame healthy hosts

Status: fixed. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** etcd's space is exceeded. Then `finalize`.

**Observed:** after 25 s, exit status 3 and "h1 (error): did not probe its paths: no answer within 25 s" for every host.
`rollout plan` exited 3 after 40 s (one run).

**Cause:** commands for hosts pass through etcd, and their sender did not learn that its write had failed.

**Fix:** waiting for results ends with etcd's error, for `finalize`, `rollout plan`, `trace` and the path
gate.

**Wrong guesses and remaining gaps:** that alone made `overlayctl` retry for the hour that it allows for
probes. Only an attempt may now outlast `--timeout`.

**Cost:** none.

**Test:** `tests/regression/control/full-etcd-blames-hosts.py`.
