# K24: on a busy machine a handover misses its fixed 2 s, and fails

Status: fixed. Severity 3. Found by an independent model tester of resource exhaustion.

**Trigger:** The tables have 5,000 VMs. The new process runs at nice 19 on one CPU with four busy loops, which is an extreme load: about 0.4% of a CPU.

**Observed:** "It was not ready to freeze within 2000 ms". In 2 of 3 runs it exits 4 after the retries, and in 1 the old process kills it as hung.

**Cause (from the documents and journal, not traced anew):** `kPrepareTimeout` (src/daemon/handover/handover_source.cc) does not grow between attempts, as the freeze timeout does.

**Fix:** at the timeout, the old process looks at the new one's threads. While one is runnable, the timeout begins again, for up to 60 s.
The script's handover then took 20 s.

**Not chosen, or wrong at first:** a timeout that grows with each attempt, because the starved process does not notice the abort within the 5 s after which it is killed.

**Cost:** controller messages wait that long on such a machine. A handover to 0.3.0 keeps the fixed timeout, which its suspension of aliases must outlast.

**Tests:** `tests/regression/stress/k24-busy-machine-refuses-handover.py`.
