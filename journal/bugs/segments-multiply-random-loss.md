# Random loss costs six times as many jumbo frames without DF

Status: fixed. Severity 2. Found by an independent model tester of the fix for [a falling MTU](falling-mtu-loses-fragmentable.md), which had caused it.

**How it showed:** at 2% random loss, 55 to 71 of 16,000 frames were lost instead of 6 to 16.

**Cause:** a jumbo frame was repeated only in 23 segments, and the loss of any one of them lost the frame.

**Fix:** that fix was undone.

**Test:** `tests/regression/core/segments-multiply-random-loss.py`.
