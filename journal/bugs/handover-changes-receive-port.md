# A handover that changes `vxlan_receive_port` is accepted, and loses frames

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**How it showed:** 6 such handovers lost 20 to 61 frames from each peer.

**Cause:** the new process discarded the previous socket with its queue, while the classifier still sent to it.

**Fix:** the handover is refused before the freeze, as for `dscp_classes`.

**Cost:** changing the port needs a restart.

**Tests:** `tests/regression/operator/handover-changes-receive-port.py`.
