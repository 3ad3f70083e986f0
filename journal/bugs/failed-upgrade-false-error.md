# After a failed upgrade step 6, a working host reports that its VMs are cut off, and blocks the next stage

Status: fixed. Severity 2. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** A host that 0.2.0 adopted is handed over. The repeated `take-over` exits 1, because a managed peer with traffic is paused. The peer returns.

**Expected:** The host is as before the command. **Observed:** Frames flow both ways through 0.2.0's classifier, but the host's error is "no classifier gives overlayd the frames of its 1 adopted VMs".
`overlayctl status` lists it as blocking `expanded` (2 of 2 runs had the error). A successful `take-over` clears it.

**Cause:** `AdoptedPorts::open_classifier` (src/daemon/adopted/adopted_ports.cc) sets `has_previous_classifier_` to false when it finds the new classifier. `undo_preparation` removes that classifier,
and `update_ports` resets `classifier_` without computing the flag again.

**Fix:** overlayd looks for the classifier of 0.2.0 also while the new one exists.

**Test:** `tests/regression/adoption/failed-upgrade-false-error.py`.
