# One tenant's bulk traffic to a dead host turns off too-big signals for every other peer

Status: fixed. Severity 2. Found by an independent model tester of the core.

**How it showed:** after 40,000 large frames to a dead host, 937 oversize frames to another host got no signal.

**Cause:** all peers shared one pool of header records, and a log that had none could get none.

**Fix:** an empty pool evicts the oldest records of its largest log, so every new frame has one. The copies for sending again are
[evicted in the same way](slow-path-discards-frames.md).

**Cost:** none known.

**Tests:** `MtuFallTest.BulkStreamToADeadHostCostsAnotherPeerNoSignal`, `tests/regression/core/header-pool-exhaustion.py`.
