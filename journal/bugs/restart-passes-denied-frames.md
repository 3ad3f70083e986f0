# Restart passes denied frames

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `overlayd` starts again on an adopted host with the `stack` receive path, under denied traffic. 1 to 3 denied datagrams reach the guest, in 22 of 25 and 6 of 19 restarts, and in 13 of 25 with `--short-firewall`.

**Likely cause:** `become_live` follows the classifier (`src/daemon/daemon.cc:399`) before it loads the tables (`:405`), so `remove_inherited_networks` (`src/daemon/policy/policy_store.cc:152`) withdraws all rules. An admitted packet without rules is delivered (`src/bridge/fast_path/policy_verdict.h:518`).

**Test:** `tests/regression/rules/restart-passes-denied-frames.py`.
