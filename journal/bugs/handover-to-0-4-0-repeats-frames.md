# A handover to release 0.4.0 repeats the frames that the host has just received

Status: fixed. Severity 2, only in a downgrade. Commit 292ff587 has it too. Found by an independent tester.

**Trigger:** two adopted hosts of this release exchange a UDP flow of 500 frames a second. The receiver hands over to release 0.4.0.

**Observed:** the sender fences the path and sends 16 to 35 delivered frames again, in 10 of 10 handovers of a first series. The test failed in 3 of 4 runs.
With 292ff587, one of two handovers repeated 16 frames, and the other lost 3. The downgraded host's own frames, and five handovers from 0.4.0, were clean.

**Cause:** the classifier went on delivering under its lease. Release 0.4.0 saw none of those frames and reported them as missing, and its fences did not stop the classifier.
The first guess, a digest that lacked the frames from before the handover, did not explain why the repeats came in several batches, 120 ms apart.

**Fix:** the old process ends the classifier's receive lease before it pauses, if the new one lacks the capability `kPathCounts`. The test failed in 3 of 3 runs before, and passed in 15 of 15 after.

**Test:** `test_handover_to_the_previous_release` in tests/fast_path/test_upgrade.py.
