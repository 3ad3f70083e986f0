# A receiver that restarts just after a detour delivers the late originals again

Status: fixed, unless the restart changes the worker count or is a reboot. Severity 2. A regression of commit a1b3315. Found by an independent model tester of the sequence numbers.

**How it showed:** a detour of 0.6 s ended, and the receiver was restarted 50 ms later. About 220 of 3,080 frames arrived twice.

**Cause:** the receiver had requested and delivered copies of the frames on the detour. Its list of those was only in memory and in the handover state.

**Fix:** the crash log has each worker's last 8,191 delivered copies. Discarding every frame behind the next number was rejected: after a long downtime, new frames look the same.

**Cost:** 192 KiB of shared memory for each worker.

**Tests:** `RetransmissionTest.ReceiversCrashAfterADetourRepeatsNoFrame`, `tests/regression/core/restart-after-detour-repeats-frames.py`.

**Since 0.5.0:** a [fence](../resend-behind-fence.md) discards the late originals. It is in the runtime record, whatever the worker count. A reboot that takes under 2 s still loses it.
