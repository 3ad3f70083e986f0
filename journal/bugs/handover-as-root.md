# After `overlayd --handover` as root, the service cannot read its saved state

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** `overlayd` runs under the shipped unit, without `metrics_address` (the default). root runs `overlayd --handover --detach`.
That is the command in docs/overlayd.md, to which the runbook links, and nothing warns against it. Later the process ends while no controller is reachable.

**Observed:** the handover exits 0, and the host now runs as unconfined root. It writes `state` and `state-copy` as root with mode 0600. The next
start as `overlay` logs "ignoring /var/lib/overlayd/state: Permission denied", has no stage, and forwards nothing until a controller answers.
Under systemd the unit also restarts in a loop for as long as the root process lives. 3 of 3 runs, one with the shipped units.
**Control** (the handover as the service's user): live at `switched`.
With `metrics_address`, the same command exits 1 with the misleading "cannot listen on metrics_address".

**Cause:** `AdminServer::accept_clients` (src/daemon/admin_server.cc) admits root, and `HandoverSource::find_refusal`
(src/daemon/handover/handover_source.cc) does not compare the new process's user with its own.

**Fix:** `overlayd` refuses to start or take over as root if another user owns its state or runtime directory, before it creates anything.
`overlayd gate`, which the manual tells root to run, creates its files as that user.

**Not chosen, or wrong at first:** Dropping to the directory's owner. The process would still be outside the unit, which would restart in a loop.

**Cost:** A host that runs as root on directories of another user must `chown` them.

**Tests:** `tests/regression/operator/handover-as-root.py`, and `tests/daemon/test_service_user.py`.
