# The packaged daemon missed built-in legacy tables

Found at fb0903a8 by an independent model tester of failures that other projects have reported. As an unprivileged user, `overlayd` let 100 of 100 datagrams pass a rule of iptables-legacy.

**Cause:** Only root can read `ip_tables_names`. The fallback looked in `/sys/module`, which lacks most built-in tables.

**Fix:** It asks for the entries of each table by name, which loads no module. Built-in ebtables and the `FORWARD` chain of arptables had the same gap, and now end the bypass too.

**Test:** `tests/regression/public_reports/service-user-misses-legacy-iptables.py`, and `drop-at-every-hook.py` beside it.
