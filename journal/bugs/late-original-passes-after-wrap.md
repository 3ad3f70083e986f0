# A late original arrives too if its number has become the next expected one

Status: open, with no attempt in code. Severity 2. Found by an independent model tester of the sequence numbers.

**How it shows:** frames that a detour delays are retransmitted. If the path has carried a multiple of 8,191 frames when the originals arrive, those are delivered as well.

**Cause:** `ReorderBuffer::admit_frame` looks for a retransmitted copy only if the number is unexpected.

**Left to try:** a bitmap of each path's retransmitted numbers. A new frame with the same number and contents would be discarded and requested, which sets its bit again, so a stream of equal frames needs a further rule.

**Test:** `tests/regression/core/late-original-passes-after-wrap.py`, an expected failure.
