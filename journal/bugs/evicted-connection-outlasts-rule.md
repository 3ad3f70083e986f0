# Evicted connection outlasts rule

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A server that may open connections itself gets 250,000 allowed flows within 300 s. An idle session that it has accepted then works after `rule remove --wait`. docs/rules-internals.md names only one such case, a connection that is older than the tracking.

**Cause:** Only its entry said that the VM had accepted the connection. Once that was replaced, or had expired after a reset that the VM ignored, the VM's next segment resumed the connection as its own.

**Fix:** A table [remembers the ports](../rule-history.md) of the accepted connections that it had no room for, also across a move. Only the VM can end such an entry. No connection from such a port is probed, or resumes as the VM's own.

**Test:** `tests/regression/rules/evicted-connection-outlasts-rule.py`, and `AnAcceptedStreamThatLostItsEntryDoesNotBecomeTheVms` in `tests/policy`.
