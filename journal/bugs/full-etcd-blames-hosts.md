# With a full etcd, `finalize` and `rollout plan` exit 3 and blame healthy hosts

Status: open. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** etcd's space is exceeded. Then `finalize`.

**Observed:** after 25 s, exit status 3 and "h1 (error): did not probe its paths: no answer within 25 s" for every host.
`rollout plan` exited 3 after 40 s (one run).

**Cause:** `CommandBroker::run_commands` (src/controller/command_broker.cc:55) passes commands through etcd, and does
not learn that its write fails.

**Test:** `tests/regression/control/full-etcd-blames-hosts.py`, an expected failure.
