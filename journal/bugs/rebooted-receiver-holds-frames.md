# A rebooted receiver holds frames behind a gap that does not exist

Status: fixed. Severity 2. A regression of commit a1b3315. Found by a developer, in 3 of 20,000 simulation seeds.

**How it showed:** a receiver changed its workers, held frames for up to 500 ms although none was missing, and lost them in its next crash.

**Cause:** it expected number 1 as soon as it had answered a lease request. A sender that had not read that reply continued its earlier numbers.

**Fix:** a lease request names the digest seed that its sender knows. A receiver without a record of the sender holds nothing until that is its own seed, or none.

**Cost:** 6 bytes in each lease request. After such a start, gaps are skipped until the sender's next request, normally for 40 ms.

**Tests:** `simulation_numbers_after_worker_change`.
