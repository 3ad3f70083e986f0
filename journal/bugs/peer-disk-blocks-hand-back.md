# Peer disk blocks hand back

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** One host's full disk makes every other host's hand-back fail after 60 s. `rollback --hand-back` ignores `--timeout` meanwhile.

**Cause:** A hand-back waited until every connected host had saved the revision. The fleet's command also waited for the full host's stage, and passed no timeout on.

**Fix:** It waits only for its peers, and for `signalled_revision`, which needs no disk. A peer that reboots with older tables needs a witness or a controller anyway. The fleet's command does not wait for the stage of a host with a blocking error, and passes `--timeout` to each hand-back.

**Test:** `tests/regression/operator/peer-disk-blocks-hand-back.py`.
