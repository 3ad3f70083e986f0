# K24: on a busy machine a handover misses its fixed 2 s, and fails

Status: open. Severity 3. Found by an independent model tester of resource exhaustion.

**Trigger:** The tables have 5,000 VMs. The new process runs at nice 19 on one CPU with four busy loops, which is an extreme load: about 0.4% of a CPU.

**Observed:** "It was not ready to freeze within 2000 ms". In 2 of 3 runs it exits 4 after the retries, and in 1 the old process kills it as hung.

**Cause (from the documents and journal, not traced anew):** `kPrepareTimeout` (src/daemon/handover_source.cc) does not grow between attempts, as the freeze timeout does.

**Test:** `tests/regression/stress/k24-busy-machine-refuses-handover.py`, an expected failure.
