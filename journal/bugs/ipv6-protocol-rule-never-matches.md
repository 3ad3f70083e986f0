# Ipv6 protocol rule never matches

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `deny --protocol 51` (AH) is accepted and stops IPv4, but every IPv6 packet passes. `trace` says `drop_policy` for that packet. By the code, the same holds for 135, 139 and 140, and a permission never matches.

**Likely cause:** The parser skips those four as extension headers (`src/policy/packet.h:187`), but only 0, 43, 44 and 60 are refused in a rule (`src/inventory/rules.cc:28`).

**Test:** `tests/regression/rules/ipv6-protocol-rule-never-matches.py`.
