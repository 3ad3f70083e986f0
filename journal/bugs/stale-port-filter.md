# A flushed or reloaded table `bridge overlayd` is never repaired

Status: fixed. Severity 2. A lead of an independent model tester of the kernel connectors.

**How it showed:** After `nft -f` with a ruleset that was saved before a guest started, that guest got no frames. After `nft flush table`, new ports were not blocked.

**Cause:** `BridgePortFilter::write_table` checked only that its table exists.

**Fix:** It writes the table again whenever the ruleset's generation has changed since its last write.

**Cost:** One more transaction after each foreign one. A stale table is in effect until the next verification, about 1 s.

**Test:** `tests/regression/adoption/stale-port-filter.py`.
