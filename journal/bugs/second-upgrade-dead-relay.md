# After a return to 0.2.0, the next upgrade's `take-over` silently cuts off every VM of the host

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** After a return to 0.2.0 and a second upgrade, `take-over` exited 0 and every frame between hosts was lost.

**Cause:** The releases name their persistent relays differently, and the classifier was attached by name to a leftover that no
process had open.

**Fix:** The relay is the device behind the port's descriptor. overlayd deletes relays that no process has open, and a restart
beside the classifier of 0.2.0 opens the relay that this one uses.

**Test:** `tests/regression/operator/second-upgrade-dead-relay.py`, `tests/regression/adoption/kernel-state-changes.py`.
