# A new VM on a kernel host passes as that host's gateway at a receiver that has missed it

Status: open. Severity 1. The rest of [K18](k18-previous-release-sender-tags.md), found while fixing it.

**Observed:** 20 of 20 frames of a denied VM arrive at a receiver that is cut off from the controllers, in two cases. Either its witnesses are cut off too, or the
VM has an address from which the gateway sent in the last 5 minutes. With a current witness and a new address, none arrives.

**Cause:** a kernel names no VM in a frame and answers no question, so the receiver judges an unlisted address by the gateway's tags.

**Why no fix is possible if the witnesses have missed the VM too:** the receiver then gets the same packets as when the controllers are down, nothing has changed, and the gateway forwards from a new
address. P6 requires it to deliver those. A refusal of `vm add` would not help, because the kernel host's VM sends whatever the inventory says.

**Argument that none is possible for a reused address:** a witness can tell the receiver that it has missed a change, but not which one. It gets the same packets as when the missed change is unrelated and the
gateway still sends. To stop the leak it would have to stop all the gateway's established flows for as long as it reaches no controller, which breaks P6. Witnesses cannot supply the change,
because they need not have that network.

No change was attempted in code.

**Review:** An independent model reviewer accepted the first argument (kernel-vm-passes-as-gateway) and rejected the second (kernel-vm-takes-gateway-address):
the controller could tell the witnesses which VNIs or MACs changed. That fix was **not tried**.

**Tests:** `kernel-vm-passes-as-gateway.py` and `kernel-vm-takes-gateway-address.py` in `tests/regression/devices` are the expected failures.
