# A token admits no new host above `switched`, and nothing says what does

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Cause:** A host joins as unmanaged, which those stages cannot permit. The refusal suggested only an exemption.

**Fix:** The refusal and docs/joining.md name the two commands that add the host as managed. A token does not do that by itself: a managed host adopts itself without the take-over's checks,
and a host with running VMs would be cut off from the fleet in between.

**Test:** `tests/regression/operator/join-refused-above-switched.py`, which also follows those steps.
