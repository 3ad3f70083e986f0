# Packet path set update bypassed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A rule fills a set that lacks the flag `dynamic`, and another drops its members' frames. 100 of 100 pass.

**Likely cause:** `src/io/firewall/nftables_reader.cc:274` takes such a set for static, and Linux announces no addition by a rule. Read.

**Test:** `tests/regression/public_reports/packet-path-set-update-bypassed.py`.
