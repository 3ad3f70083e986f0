# A handover to release 0.4.0 repeats the frames that the host has just received

Status: open. Severity 2, only in a downgrade. Commit 292ff587 has it too. Found by an independent tester.

**Trigger:** two adopted hosts of this release exchange a UDP flow of 500 frames a second. The receiver hands over to release 0.4.0.

**Observed:** the sender fences the path and sends 16 to 35 delivered frames again, in 10 of 10 handovers of a first series. The test failed in 3 of 4 runs.
With 292ff587, one of two handovers repeated 16 frames, and the other lost 3. The downgraded host's own frames, and five handovers from 0.4.0, were clean.

**Likely cause, not confirmed:** the frames since the last report were counted, not hashed. Release 0.4.0 then reports a digest that lacks them,
so `compat::find_digest_end()` finds no position in the sender's ring.

**No fix was attempted.** The old process would have to get its counts acknowledged, and hash the later frames, before it pauses.

**Test:** `test_handover_to_the_previous_release` in tests/fast_path/test_upgrade.py.
