# A restart of the source's agent cancels the move of a Proxmox migration

**Status:** fixed. **Severity:** 2.

Found by an independent model tester of the clients and connectors.

**Trigger:** The source's agent starts after Proxmox has moved the guest's configuration file to the destination, and before the guest resumes there.
The files of Proxmox are scripted.

**Observed:** The armed move is cancelled. The resumed guest sends and receives nothing while its old port exists.

**Cause:** `ProxmoxGuests::add_interfaces` (src/adopt/proxmox_guests.cc) tells the source of a moved file only by `leaving_ids_`, which a new process
lacks. It reports the port as running with a domain, which `has_migration_failed` takes for a failed migration.

**Fix:** A locked guest's port on the old host of an armed move is a leaving one, wherever its configuration is.

**Test:** `tests/regression/connectors/proxmox-agent-restart-cancels-move.py`.
