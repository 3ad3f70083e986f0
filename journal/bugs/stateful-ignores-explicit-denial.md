# Stateful ignores explicit denial

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** In a stateful network, `deny --icmp-types router-advertisement` and `deny --protocol udp --ports 68` are accepted without a warning and never match. A guest becomes its neighbor's IPv6 default router. docs/rules.md says that these packets need no rule, and advises to keep iptables against DHCP answers. It does not say that a denial is ignored, and does not mention advertisements.

**Cause:** An exempt packet skipped the rules.

**Fix:** It is judged by the permissions, and by the denials that name ports or ICMP types. Broader denials still leave it alone, because `deny --from A --to B` must not stop the ARP replies that B's connections to A need. `rule add` warns of that for `udp` and `icmpv6`.

**Test:** `tests/regression/rules/stateful-ignores-explicit-denial.py`, and `OnlyADenialThatNamesAnExemptPacketStopsIt` in `tests/policy`.
