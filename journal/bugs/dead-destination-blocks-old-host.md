# Dead destination blocks old host

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A migration's new host dies within the 2 s for which a move outlasts the arrival beside an unmanaged host. The VM restarts on its old host, and never gets a network. The move never ends.

**Likely cause:** Read: src/controller/discovery/port_step.cc:61 ignores the previous host's port, and only the dead host can retire the move (`advance_move`, src/protocol/migration/move_steps.cc).

**Test:** `tests/regression/cloud/dead-destination-blocks-old-host.py`.
