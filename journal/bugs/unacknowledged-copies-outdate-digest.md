# After copies are freed without an acknowledgement, the path's next lost frames are not sent again

Status: fixed. Severity 2. Found by simulation seeds 12309466 and 386 (`--check-resend --faults stage,partition,black-hole`).

**How it showed:** in 12309466, a receiver rebooted behind a path with 1.95 s of delay. The sender gave up its copies of unknown fate, whose frames then arrived. A later fence named a last frame that the sender did not know, and cost 16 frames.
In 386, copies expired in a long partition, and the sender refused the request for the next outage's frames.

**Cause:** a marker's reply was ignored if its path had no copies, so the sender kept a wrong digest and last frame until the next acknowledgement.

**Fix:** `ResendLog::on_final_report` takes both from a marker that followed all frames of the path.

**Tests:** `simulation_fence_after_reboot` and `simulation_gap_after_expired_copies`.
