# A receiver that restarts just after a detour delivers the late originals again

Status: fixed, unless the restart changes the worker count or is a reboot. Severity 2. A regression of commit a1b3315. Found by an independent model tester of the sequence numbers.

**How it showed:** a detour of 0.6 s ended, and the receiver was restarted 50 ms later. About 220 of 3,080 frames arrived twice.

**Cause:** the receiver had requested and delivered copies of the frames on the detour. Its list of those was only in memory and in the handover state.

**Fix:** the crash log has each worker's last 8,191 delivered copies. Discarding every frame behind the next number was rejected: after a long downtime, new frames look the same.

**Cost:** 192 KiB of shared memory for each worker.

**Tests:** `RetransmissionTest.ReceiversCrashAfterADetourRepeatsNoFrame`, `tests/regression/core/restart-after-detour-repeats-frames.py`.

**Since 0.5.0:** a [fence](../resend-behind-fence.md) discards the late originals. It is in the runtime record, whatever the worker count. A reboot that takes under 2 s still loses it.

**Without numbers** it returned, as a model reviewer of the changed tests found: 15 to 32 repeats in 4 of 4 runs, also with a handover.
The frames that took the short route were delivered first, and a late original last. The reply named that original as the path's last
frame, so its successors looked lost, and were sent again behind a fence that came too late for them.

The sender now looks for a run of later copies that explains the surplus in the receiver's digest. If frames were also lost, no run matches, and
it relies on the last frame's delay of over 110 ms. It gives those copies up, and fences the path only after 2 s. In two runs each, a handover
then repeated and lost nothing. A restart repeated nothing and lost 208 and 224 of 3,200 frames, at a load near 50: what arrived while the
receiver was down cannot be told from what had overtaken. Counts for each path would not tell either; only numbers do.

**Tests:** `Quarantine.ALastFrameThatOvertakesAnotherIsNotSentAgain`, `restart-after-detour-repeats-frames-without-repair.py`.
