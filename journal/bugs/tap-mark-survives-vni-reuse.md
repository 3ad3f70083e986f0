# A TAP device's mark admits the next tenant of the same VNI

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** Network blue is removed while its guest is still on a TAP device that the operator created. After the quarantine, red gets
the VNI, and a VM with the same interface and MAC.

**Observed:** `apply --wait` exits 0, and blue's guest receives 400 of 400 frames of red (3 of 3 runs).

**Cause:** The mark has the VNI, not the network's identity (`claim_tap_device`, src/bridge/device_identity.cc:73), and outlives the network.

**Fix:** A device gets a second mark with a hash of its network's name, and an open port is replaced when its VNI has another name. The
first mark is unchanged, so 0.3.0 still accepts the device.

**Cost:** A device that 0.3.0 marked gets the second mark only when this release first opens it.

**Tests:** `tests/regression/tenants/tap-mark-survives-vni-reuse.py`, and `DeviceIdentityTest`.
