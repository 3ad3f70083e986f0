# With a full `/run`, `status` says that the host cannot confirm the next stage, which it can

Status: fixed. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** a host's runtime directory is full.

**Observed:** 3 of 3 runs: "h1 (error): cannot confirm stage expanded: cannot write .../record". `stage expanded --wait` then succeeds; in
another run so did the whole rollout and `finalize`.

**Cause:** `add_next_stage_blockers` (src/controller/status.cc) takes any host error for a blocker, and `Daemon::get_host_status` now reports the record's.

**Fix:** The fix for a full runtime directory had caused this. A host now marks that error as one that blocks nothing, and reports it only if it has no other.

**Cost:** One more field in the host's status and presence.

**Tests:** `tests/regression/control/full-run-false-blocker.py`.
