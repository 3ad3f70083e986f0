# `nft flush ruleset` while overlayd is down lets new ports bypass the tag rules

Status: fixed, except for [the time until the restoration](flush-precedes-restoration.md). Severity 1. Found by an independent model tester of adoption.

**How it showed:** `overlayd` is stopped, the firewall is reloaded, and a guest restarts. It gets 20 of 20 denied frames until `overlayd` starts.

**Cause:** the table `bridge overlayd` has no owner, and only a running `overlayd` wrote it again.

**Fix:** the device keeper runs on every adopted host. It saves the table after each transaction and once a second, and restores it after a flush. The empty table
`overlayd-flush-marker` distinguishes a flush from a hand-back, which deletes only `overlayd`. For earlier releases, see [rollback-keeps-port-filter](rollback-keeps-port-filter.md).

**Wrong guess:** that Linux accepts its own dump of a rule. It lists a timeout in each `dynset` expression, and refuses it for a set without timeouts.

**Cost:** one more process and one empty table on an adopted host.

**Test:** `tests/regression/adoption/flush-unblocks-new-ports.py`.
