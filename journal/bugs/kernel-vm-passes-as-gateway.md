# A new VM on a kernel host passes as that host's gateway at a receiver that has missed it

Status: fixed. Severity 1. The rest of [K18](k18-previous-release-sender-tags.md), found while fixing it.

**Observed:** 20 of 20 frames of a denied VM arrive at a receiver that is cut off from the controllers, if its witnesses are cut off too.
With a current witness, none arrives.

**Cause:** a kernel names no VM in a frame and answers no question, so the receiver judges an unlisted address by the gateway's tags.

**Why no fix is possible if the witnesses have missed the VM too:** the receiver then gets the same packets as when the controllers are down, nothing has changed, and the gateway forwards from a new
address. P6 requires it to deliver those. A refusal of `vm add` would not help, because the kernel host's VM sends whatever the inventory says.

No change was attempted in code.

**Review:** An independent model reviewer accepted this argument. [A case with current witnesses](kernel-vm-takes-gateway-address.md) is fixed.

**Test:** `tests/regression/devices/kernel-vm-passes-as-gateway.py`.

**In 0.5.0:** the argument above ranks P6 over P2. A controller must now confirm the receiver's tables before a new address passes. See [unconfirmed-state.md](../unconfirmed-state.md), which also says what remains.
