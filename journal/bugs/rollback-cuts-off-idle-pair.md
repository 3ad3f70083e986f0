# A rollback cuts off an idle pair whose VXLAN is filtered

Status: fixed. Severity 2. A documented limit, reproduced by the model that fixed it.

**Trigger:** A network spans 66 hosts, UDP 4789 is filtered between two of them that exchange no frames, and the operator runs `rollback legacy`.

**Observed:** Both reach `legacy`, and 0 of 50 frames arrive, in 2 of 2 runs.

**Cause:** To be fast, the check asked only 32 to 63 idle peers ([contract-check.md](../contract-check.md)).

**Fix:** It asks every peer. Replies clock the requests, and hosts that have passed still proceed alone. The last round's timeout grows from 5 s at 200
hosts to 25 s at 1,000, so that an overloaded host can finish.

**Cost:** A rollback in a network that spans 1,000 hosts sends about 30 times the echoes. With 130 real hosts on a loaded machine, three rollbacks took 0.45 to 0.58 s, and 0.56 to 1.27 s before.
With 1,000 hosts on one idle 32-core machine (`thousand-local.toml`), one run's rollbacks to `expanded` and `legacy` took 8.8 and 11.4 s. Two runs with the sample took 1.9 to 3.5 s and 4.6 to 5.1 s. Hosts of release 0.3.0 still ask a sample, so a pair of two of them can be missed.

**Tests:** `tests/regression/control/rollback-cuts-off-idle-pair.py`, and `ReachabilityCheck.ARollbackAsksEveryPeer`.
