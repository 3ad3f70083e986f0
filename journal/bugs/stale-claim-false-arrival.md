# Arming a move back to a veth port cuts off a guest that has left it in a cold move

Status: fixed. Severity 1. Found by a developer who read the code.

**How it showed:** 6 s after `vm move`, the guest still ran on its old host, and 0 of 20 frames reached or left it.

**Cause:** A port remembers the last source address for which it was not identified, and forgets it when it loses its carrier. A veth port keeps its carrier, so a frame from before the VM's
creation, or from just after its cold move, counted as the arrival in a later move.

**Fix:** The address is marked as stale when the port loses its VM, and again while that VM is on another host. It then shows no arrival. It is not erased, because it identifies the port
if the VM is added again.

**Cost:** If a guest returns to such a port before the host has heard of the move, its arrival shows only at its next frame. A frame that follows the cold move is recognized as stale only by
the overlayd process that saw that move.

**Test:** `tests/regression/adoption/stale-claim-false-arrival.py`.

**A second cause:** the binder noted the port's claim before it marked that stale. A frame that came before its next poll restored the noted value, so no update followed and the claim stayed fresh.
The script failed 5 of 26 runs for that reason. The noted value is now marked too, and it passed 24 of 24.
