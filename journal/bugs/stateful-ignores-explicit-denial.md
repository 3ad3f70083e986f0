# Stateful ignores explicit denial

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** In a stateful network, `deny --icmp-types router-advertisement` and `deny --protocol udp --ports 68` are accepted without a warning and never match. A guest becomes its neighbor's IPv6 default router. docs/rules.md says that these packets need no rule, and advises to keep iptables against DHCP answers. It does not say that a denial is ignored, and does not mention advertisements.

**Likely cause:** Exempt packets skip the rules altogether (`src/policy/judge.h:130`), and `list_rule_pitfalls` in `src/inventory/rules.cc` has no such case.

**Test:** `tests/regression/rules/stateful-ignores-explicit-denial.py`.
