# A closed connection to Incus cancels the move of a running migration

**Status:** fixed. **Severity:** 2.

Found by an independent model tester of the clients and connectors.

**Trigger:** The agent's connection to the events of Incus closes on the source of a migration, while the operation continues. The API is scripted.

**Observed:** The armed move is cancelled, and armed again 1 s later. A guest that switched over meanwhile lost 36 to 80 of its frames in three runs,
and none in a fourth.

**Cause:** `IncusMigrations::run_thread` publishes an empty snapshot after any error. The port is then reported as running with a domain, which
`has_migration_failed` (src/controller/discovery/port_step.cc) takes for a failed migration.

**Fix:** The agent reconnects at once, and forgets the operations only if that fails too.

**Test:** `tests/regression/connectors/incus-reconnect-cancels-move.py`.
