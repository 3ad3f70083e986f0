# K8: a moved VM exchanges no frame with an unmanaged host, in either direction, until that host's next `sync`

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** A VM migrates between adopted hosts. The unmanaged h3, whose VXLAN device has the default `learning`, runs `sync` 3 s after the arrival.

**Observed:** Of 300 frames each, 298 to 299 to the VM and **300 from it** are lost, in 3 of 3 runs. docs/adoption.md mentions only the host's frames *for* the VM.

**Cause (from the documents and journal, not traced anew):** The old host forwards no unleased frame. In the other direction, `sync` writes a `permanent` entry, and a learning VXLAN device drops a frame whose source address has such an entry for another host (the kernel's `vxlan_snoop`, from memory). With `nolearning`, all the VM's frames arrive.

**Test:** `tests/regression/adoption/k8-unmanaged-sender-move-loss.py`, an expected failure.
