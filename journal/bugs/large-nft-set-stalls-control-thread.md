# A large nftables set stalled the control thread

Found at fb0903a8 by an independent model tester of failures that other projects have reported. Beside an unchanged set of 400,000 addresses, a new port kept the control thread busy for 6 to 18 s.

**Cause:** Overlay's own transaction overflowed the notification socket, so all sets were read again. Linux walks a set from its start for each part of a dump.

**Fix:** Only the sets that a rule looks up are read, and a dump ends after 8,192 elements. A lookup in a larger set can be true or false. A blocklist of addresses still keeps Geneve on the fast path, because both formats are compared for each result of the lookup. One in an `output` chain now selects the slow path.

**Test:** `tests/regression/public_reports/large-nft-set-stalls-control-thread.py`.
