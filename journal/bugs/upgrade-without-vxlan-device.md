# Upgrade step 6 exits 0 and cuts off the VMs whose network has no VXLAN device

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a host was adopted under 0.2.0. That release sets the VXLAN devices down and bypasses them, and after `finalize` there is
no hand-back, so the operator deletes them. Traffic is unaffected, also after the handover to 0.3.0. The operator then runs
`overlay-adopt take-over` once more, as CHANGELOG.md's step 6 requires. The changelog does not say that 0.3.0 needs the devices.

**Observed:** `take-over` prints "overlayd forwards for h1" and exits 0. Every frame to and from other hosts is lost from then on:
4,134 of 4,134, 4,180 of 4,180, 4,176 of 4,176. Neither `overlayd status` nor `overlayctl status` has an error, and a restart does not help.
4 of 4 runs. **Control** (the device is kept): 0 of 3,578 lost.

**Cause:** `list_take_over_problems` (src/adopt/preconditions.cc:170) iterates only over the VXLAN devices that exist. It never checks
that each local adopted VM has one, as `list_hand_back_problems` does (line 203). The command then detaches the classifier that carried
the traffic (src/adopt/adoption.cc:98). `PortBinder::bind_ports` (src/bridge/port_binder.cc:118) attaches such a VM's relay to nothing and reports no problem.

**Test:** `tests/regression/operator/upgrade-without-vxlan-device.py`, an expected failure.
