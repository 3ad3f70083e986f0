# After a handover to another `state_directory`, the next reboot cuts off every adopted VM

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** after that handover and a reboot, the host had no classifier and no error, and no frame reached its VM.

**Cause:** the adoption record stayed in the previous directory.

**Fix:** `overlayd` writes a missing record from its classifier's uplinks and hook type (adopted-vm-without-classifier).

**Tests:** `tests/regression/operator/state-directory-ends-adoption.py`.
