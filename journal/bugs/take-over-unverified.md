# `take-over` exits 0 and cuts off the host's VMs if `overlayd` cannot exchange frames with its peers

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** with another `control.key` than a peer's, or a firewall that dropped `vxlan_receive_port`, `take-over` exited 0
and every later frame was lost.

**Cause:** the command tested the peers only with the kernel's ICMP.

**Fix:** with the classifier on the uplinks and the kernel still the owner, `overlayd` exchanges signed echoes with the connected,
managed peers. If none answers, the command passes one datagram through each uplink and the host's firewall. It refuses on either
failure, and removes the classifier.

**Cost:** a refusal takes 10 s, and `overlayd` must be of this release. Toward unmanaged peers and those of release 0.2.0 nothing
tests the underlay, because they answer no echo.

**Tests:** `tests/regression/operator/take-over-unverified.py`, `test_take_over_refuses_a_firewall_that_drops_the_receive_port`.
