# A handover or a new snapshot ends the relay for an unmanaged sender

Status: fixed. Severity 2. Found by a developer who read the code. A part of [late-sync-loses-broadcasts](late-sync-loses-broadcasts.md).

**How it showed:** After a handover of a finished move's old host, 0 of 20 frames of a `nolearning` host without `sync` arrived.

**Cause:** The handover's state lacked the moves of `StaleEntryRelay`. And a snapshot lists only the hosts that share a network, so the three hosts forgot each other.

**Fix:** The state has the moves, the filter's streams and the waiting frames. The old host remembers the network's unmanaged hosts. While it relays, it sends
the new host a move message every 100 ms, and each adds the other as a peer.

**Failed attempt:** The state alone passed the unit tests, and still delivered 0 of 20 on the real programs.

**Tests:** `tests/regression/adoption/relay-ends-at-handover.py`, and `RetiredOldHost.TheRelayContinues*`.
