# Move resets rule counts

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A host's last VM of a network moves away. A used rule then shows 0 frames and `rule drops` is empty, with no restart and no host named.

**Likely cause:** Only present members are asked (`src/controller/rules/rule_reports.cc:30`), and a host erases its counts (`src/bridge/fast_path/policy_publisher.cc:213`, `src/datapath/policy/rule_enforcer.cc:79`).

**Test:** `tests/regression/rules/move-resets-rule-counts.py`.
