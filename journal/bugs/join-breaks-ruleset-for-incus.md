# Joining a host can make Incus delete a network's tunnel

Status: fixed by a refusal. Severity 1. Found by an independent model tester who followed the platform pages.

**Observed:** on Debian 12, `nft --json list ruleset` is truncated while `overlayd` runs. Incus parses that output, and its restart then deleted a tunnel without creating it again.

**Cause:** `table_flags_json` of nft 1.0.6 uses a freed string for a table with exactly one flag. `overlayd`'s tables have the flag `owner`.

| Option | Why not |
|---|---|
| Tables without `owner` | Only that flag makes a table survive `nft flush ruleset`. Without it, each reload of the host's firewall opens the bridges between tenants until `overlayd` has written the tables again |
| A second flag | `dormant` turns the table off. `persist` needs Linux 6.9, and keeps the table after its process |
| A dependency of the package on a newer nftables | It would keep Overlay off every Debian 12 host, also those on which nothing reads the JSON |

**Fix:** such a host cannot be served safely, so `join` and `import` refuse it before anything changes. They test the host's own `nft` with `--check`, and not its version, because distributions backport fixes.

**What remains:** a host that installs Incus after its join, or whose inventory entry is written by hand.

**Test:** `tests/regression/operator/join-breaks-ruleset-for-incus.py`.
