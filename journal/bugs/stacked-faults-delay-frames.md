# Under stacked faults, a frame waits 2 s

Status: one cause is fixed, and the other is [an adoption behind a filter](adoption-behind-filter-holds-frames.md). Severity 3. Found by a sweep of 50,000 simulation
seeds from 7,100,000 at 752646d.

**How it showed:** seeds 7116177, 7137978 and 7143659 each deliver a frame about 2 s after it was sent, 0.8 to 1.2 s after it was due. No seed loses, repeats, reorders or misdelivers one by the default rule.

**Seeds 7116177 and 7143659:** a VXLAN filter lasts while the run's end adopts the receiver.

**Seed 7137978:** the receiver resumed from a pause while another peer of the sender was slow. A late reply counts as at most two timeouts, and the timeout follows
the other peers, so the pair took the pause for a 2 s route. A frame that a 3 ms outage dropped next was repeated only once it could not be on that route.

**Fix:** a sample raises the pair's peak round trip above 400 ms only if its own previous round was as slow.

**Cost:** on a host with several slow peers, a route of over 400 ms needs a second round of replies before its end is waited out, as on any other host.

**Tests:** `simulation_pause_beside_slow_peer`. `simulation_old_frames_without_copies` has seed 7116177.

**Since 0.5.0:** the peak round trip is no longer tracked, because [a fence](../resend-behind-fence.md) makes an early repeat harmless.
