# Upgrade step 6 exits 0 and cuts off the VMs whose network has no VXLAN device

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** the repeated `take-over` exited 0, and all frames to and from other hosts were lost.

**Cause:** release 0.2.0 connects a port directly to its relay. The checks looked only at the VXLAN devices that existed.

**Fix:** `take-over` reads the guest ports of that classifier, and refuses each that does not forward on a running bridge with a
VXLAN device. The previous classifier keeps the traffic until the operator has created them.

**Tests:** `tests/regression/operator/upgrade-without-vxlan-device.py`,
`TakeOverNamesThePortsThatOnlyThePreviousClassifierConnects`.
