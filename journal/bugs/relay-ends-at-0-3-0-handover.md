# A handover to release 0.3.0 ends the relay for an unmanaged sender

Status: open. Severity 2. Found by an independent model tester of recent fixes. The rest of [relay-ends-at-handover](relay-ends-at-handover.md).

**How it shows:** a VM has moved, and an unmanaged host with `nolearning` has run no `sync`. Both hosts of the move hand over to 0.3.0 and back. The tester
lost 12,658 frames. In the script, 0 of 20 arrive until `sync`.

**Cause:** release 0.3.0 has no such relay, and drops its fields from the handover state. The tables no longer name the move, so nothing restores it.

**Not tried:** refusing the handover while the relay is in use, which would make a rollback depend on a third host. `overlay-adopt sync` before the rollback avoids the loss.

**Test:** `tests/regression/adoption/relay-ends-at-0-3-0-handover.py`, an expected failure.
