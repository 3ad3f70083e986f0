# A frame held for a removed VM reaches it later, behind newer frames

Status: fixed. Severity 2. Found by the simulation, once it had removals (seed 229 with `--faults move,remove`).

**How it showed.** A frame waited for the VM's host. The VM was removed, added on another host, and moved back. The frame then
arrived after 1,200 newer ones.

**Cause.** A removal left the frames in the hold queue of the VM's host, and no later location knew of that host.

**Fix.** A removal takes them out, and they are treated as new frames for an unlisted address.

**Cost.** If the VM is added on the same host again, it no longer gets them.

**Tests.** `ColdMove.AFrameHeldForARemovedVm*` and `simulation_without_removal-release`.
