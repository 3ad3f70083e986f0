# Dead destination blocks old host

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A migration's new host dies within the 2 s for which a move outlasts the arrival beside an unmanaged host. The VM restarts on its old host, and never gets a network. The move never ends.

**Cause:** The controller ignored the port of a move's previous host, and only the dead host could end the move.

**Fix:** That port claims the VM like any other once the VM's host has lost its port or is lost.

**Test:** `tests/regression/cloud/dead-destination-blocks-old-host.py`.
