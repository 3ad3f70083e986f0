# Without `vxlan_receive_port`, `overlayd-geneve` abandons the classifier: tag rules are bypassed and new VMs are unreachable

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger, with no fault:** after `finalize`, hand an adopted host over to `overlayd-geneve` (runbook step 4), with the seemingly obsolete
`vxlan_receive_port` removed from its configuration.

**Observed:** the handover succeeds and existing VMs keep working, so nothing is noticed. Then `vm set-tags --wait` exits 0, but 85 to 91
frames that the new tag denies reach a local VM; and
`vm add --wait` exits 0, but the new VM receives 0 frames. The host reports no error. 3 of 3 runs. **Control** (the setting stays): 0 denied
frames, and the new VM works, 2 of 2.

**Cause:** `AdoptedPorts::open_classifier` (src/daemon/adopted/adopted_ports.cc) looks for the classifier and ignores the adoption record if the
port is 4789, even in a build that opens no VXLAN port.
A fix for adoption/adopted-vm-without-classifier that keeps this condition does not cover it. With `overlayd` the same edit is refused only because UDP 4789 is in use.

**Fix:** A build without VXLAN keeps the classifier of an adopted host whatever its `vxlan_receive_port`. With the standard port it steers
VXLAN packets to the discard port, so that the kernel's devices still get none.

**Cost:** None. A restart with an AF_XDP uplink still ends the adoption, and is now reported as the host's error.

**Tests:** `tests/regression/operator/receive-port-removal-ends-adoption.py`.
