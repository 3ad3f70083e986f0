# Service user misses legacy iptables

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** `overlayd` runs as an unprivileged user, as packaged, on a kernel with `iptable_filter` built in. 100 of 100 datagrams pass an iptables-legacy rule.

**Likely cause:** `src/io/firewall/legacy_tables.cc:23-39` falls back to `/sys/module`, which lacks built-in tables. Read.

**Test:** `tests/regression/public_reports/service-user-misses-legacy-iptables.py`.
