# A refused port keeps its placeholder

Fixed, severity 1. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A declared VM with a denied tag restarts on another host, and is silent for 2 s. Its port is refused at its first frame, but keeps receiving broadcasts by the default tags.

**Cause:** `needs_placeholder` keeps an existing placeholder for every port without a VM.

**Fix:** A port loses its placeholder when its own address is refused.

**Test:** `tests/regression/cloud/refused-port-keeps-placeholder.py`.
