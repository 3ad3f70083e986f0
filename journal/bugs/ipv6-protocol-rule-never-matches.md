# Ipv6 protocol rule never matches

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `deny --protocol 51` (AH) is accepted and stops IPv4, but every IPv6 packet passes. `trace` says `drop_policy` for that packet. By the code, the same holds for 135, 139 and 140, and a permission never matches.

**Cause:** The parser skipped AH, mobility, HIP and shim6 as extension headers, and kept only the protocol behind them.

**Fix:** It records each such header, and the packet matches the rules of those protocols too. A refusal of such rules would have broken them for IPv4.

**Test:** `tests/regression/rules/ipv6-protocol-rule-never-matches.py`, and `VerdictsAndCountsAgreeWithAScan` in `tests/policy`.
