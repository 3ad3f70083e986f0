# Peer disk blocks hand back

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** One host's full disk makes every other host's hand-back fail after 60 s. `rollback --hand-back` ignores `--timeout` meanwhile.

**Likely cause:** The wait needs every connected host to save the revision: src/adopt/commands.cc:192. The call has its own timeout: src/ctl/fleet_commands.cc:90. Confirmed.

**Test:** `tests/regression/operator/peer-disk-blocks-hand-back.py`.
