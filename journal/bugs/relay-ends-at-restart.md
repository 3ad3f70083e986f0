# A restart ends the relay for an unmanaged sender

Status: fixed. Severity 2. Found by a developer in the limits of docs/moves.md. The rest of [relay-ends-at-handover](relay-ends-at-handover.md).

**How it shows:** a VM has moved, and an unmanaged host with `nolearning` has run no `sync`. After both hosts of the move have restarted, 0 of 20 of its
frames arrive until `sync`.

**Cause:** the relay's state is in memory and in the handover state only, and the tables no longer name the move.

**Fix:** The tables list the relay until every unmanaged host has [acknowledged](../agent.md) the move, so it also survives reboots and further moves.

**Test:** `tests/regression/adoption/relay-ends-at-restart.py`.
