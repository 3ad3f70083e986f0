# A short `wait` exits 1 instead of 4 if its first answer is late

Status: fixed. Severity 3. Found by tests that failed by chance under load.

**Cause:** the first long poll lasted until 200 ms before the deadline, without the time to connect. If its answer was late, `overlayctl`
had none, and reported that no controller answered.

**Fix:** the first request returns at once.

**Cost:** one more request for each wait.

**Test:** `tests/control/test_waits.py`.
