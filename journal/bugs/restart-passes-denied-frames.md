# Restart passes denied frames

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `overlayd` starts again on an adopted host with the `stack` receive path, under denied traffic. 1 to 3 denied datagrams reach the guest, in 22 of 25 and 6 of 19 restarts, and in 13 of 25 with `--short-firewall`.

**Cause:** A starting `overlayd` withdrew its predecessor's rules from the classifier before it had loaded its tables. The classifier took a missing entry for a network without rules.

**Fix:** `PolicyStore` withdraws inherited rules only after it has published those of its first tables. Withdrawn rules leave a [tombstone](../rule-history.md), under which an admitted packet is denied.

**Test:** `tests/regression/rules/restart-passes-denied-frames.py`, and `AnAdmittedPacketPassesWithoutRulesOnlyIfItsNetworkHasNone` in `tests/policy`.
