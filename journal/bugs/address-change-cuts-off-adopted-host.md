# After the documented change of its address, an adopted host receives no VXLAN

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** after the host had been removed and added with a new address, without a reboot, every frame toward it was lost.

**Cause:** the classifier outlives `overlayd`, and kept the address of its installation.

**Fix:** `overlayd` and `take-over` write the address whenever they open the classifier.

**Tests:** `tests/regression/operator/address-change-cuts-off-adopted-host.py`.
