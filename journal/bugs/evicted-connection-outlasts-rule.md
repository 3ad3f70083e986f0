# Evicted connection outlasts rule

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A server that may open connections itself gets 250,000 allowed flows within 300 s. An idle session that it has accepted then works after `rule remove --wait`. docs/rules-internals.md names only one such case, a connection that is older than the tracking.

**Likely cause:** `kAcceptedStream` has the priority of finished flows and fragments (`src/policy/connection_table.h:271`), and the oldest is replaced first (`:289`). The answer to the probe makes it `kResumed` (`:87`), which counts as the VM's own.

**Test:** `tests/regression/rules/evicted-connection-outlasts-rule.py`.
