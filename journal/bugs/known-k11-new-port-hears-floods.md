# While `overlayd` is down, an unidentified port hears the bridge's floods

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** While overlayd was stopped, a port that is no VM joined a bridge and got 20 of 20 broadcasts.

**Cause:** Only overlayd attaches the classifier to a new port, and the bridge floods to a port that has none.

**Fix:** An nftables table that outlives overlayd drops what a bridge forwards from an attached port to any other. overlayd
removes the addresses that a port has taught its bridge before it was attached, and `hand-back` removes the table.

**Cost:** One set lookup for each bridged frame, not measured. Two ports that both join while overlayd is down still reach each
other without rules. The programs of a748316 do not maintain the table, so a return to them needs `nft delete table bridge
overlayd`.

**Test:** `tests/regression/adoption/known-k11-new-port-hears-floods.py`, `tests/regression/adoption/kernel-state-changes.py`.
