# Connection from listening port stalls

Status: fixed. Severity 1. Found by an independent model tester of the rules' fixes. It came with `ConnectionTable::server_ports`; release 0.5.0 does not have it.

**Trigger:** A VM has opened a TCP connection from a port on which it also listens, as peer-to-peer programs do. Its network becomes stateful, and it accepts a connection on that port before the older one has an entry.

**Observed:** The peer's segments are denied from then on, although a rule allows the connection.

**Cause:** `restore_direction` in src/policy/connection_table.h enters every unknown connection from such a port as accepted, and `handle_unknown_reply` sends no probe for it.

**Fix:** A port is recorded only when an accepted connection loses its entry in a full table.

**Test:** `tests/regression/rules/connection-from-listening-port-stalls.py`.
