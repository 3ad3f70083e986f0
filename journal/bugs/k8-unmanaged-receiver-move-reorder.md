# K8: a live move reorders the VM's frames to an unmanaged host

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** A VM migrates with 20 ms of downtime while it sends to an unmanaged host with `nolearning`. The old host's path takes 80 ms.

**Observed:** 23 to 24 arrive after a later one, in 2 of 2 runs.

**Cause.** An unmanaged host answers no marker, so the old host reported its lanes as drained at once.

**Fix.** The old host sends a lease request to the Geneve port behind its last frame. The kernel's ICMP error, and 5 ms for the
difference between paths, end the drain. Without an answer it ends after 200 ms and two round trips. The probe is not repeated, because Linux
limits the rate of those errors.

**Cost.** The VM's frames to an unmanaged host wait one round trip and up to 15 ms, or about 200 ms if that host sends no ICMP error.

**What remains.** The probe cannot take the frames' own path, because the kernel answers nothing on its VXLAN port. A path that is slower than the probe's by
more than 5 ms still reorders.

**Tests.** `tests/regression/adoption/k8-unmanaged-receiver-move-reorder.py`, and `UnmanagedPeer` in `tests/datapath/unmanaged_peer_test.cc`.
