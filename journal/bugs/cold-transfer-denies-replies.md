# After a migration that nothing announces, UDP replies are denied for one round trip

Status: open. Severity 3. TCP segments and echo replies pass, because a new table learns for 1 to 2 s.

**Cause:** The new host asks the old one for the [connections](../moved-connections.md) when it gets the VM's entry, and the peers get that entry at the same time.

| Option | Why not |
|---|---|
| Hold the VM's frames until the answer | The same path serves the restart of a failed host's VMs, whose old host never answers. Each of them would receive nothing for the pull's timeout of 4.5 s |
| Hold only the denied datagrams | The classifier drops those itself. It would need to punt them, which puts the sender's other frames behind them. Not built |

Such a guest has been cut off since it arrived, so the round trip only lengthens that outage. `vm move` before the migration avoids both.

**Test:** `MovedConnectionsTest.OpenBugRelocatedVmGetsTheRepliesThatPrecedeItsConnections` in `tests/datapath`, an expected failure.
