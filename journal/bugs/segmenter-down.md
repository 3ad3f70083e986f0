# With `ovsegment0` down, an adopted host loses all frames from unmanaged hosts, and reports nothing

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** With `ovsegment0` down, no frame from an unmanaged host arrived, and there was no error.

**Cause:** Only the installation configured the pair.

**Fix:** overlayd corrects or creates the pair in each check of the kernel's state. Without the pair, the classifier is found on
any other device.

**Test:** `tests/regression/adoption/segmenter-down.py`, `tests/regression/adoption/kernel-state-changes.py`.
