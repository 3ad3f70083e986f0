# A receiver's restart with another worker count loses the frames that are sent meanwhile

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**Cause:** each worker's crash log has the last frames of the paths that it receives. Another count gives those paths to other workers, so the logs were discarded, and senders could not tell which frames to repeat.

**Fix:** `move_snapshots` moves the entries to the logs of their new workers at the start. The simulation no longer excuses this loss.

**A reboot stays open.** It loses the logs, so the old process may or may not have delivered a frame that was sent after its last acknowledgement. Repeating those frames could deliver some twice, and only a
disk write before each delivery would tell. `simulation_open_outage_loss` shows it.

**So do the 5.1 s without numbers before a handover to 0.3.0.** That release would deliver a retransmitted frame or its late original at once, so neither may be in flight when it takes over.

**Test:** `tests/regression/core/worker-change-loses-frames.py`.
