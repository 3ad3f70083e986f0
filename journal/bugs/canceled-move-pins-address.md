# A canceled move leaves sticky entries on the VXLAN port

Status: fixed. Severity 2. Found by an independent model tester of adoption. A regression of abe0871.

**How it showed:** After a canceled move, a VM on the destination took over one of the mover's addresses. Its neighbors' frames did not reach it (0 of 20).

**Cause:** The entries for an awaited guest were assumed to expire. Linux refreshes a sticky entry on every frame from its address, on any port.

**Fix:** The binder removes each such entry once its address is no longer awaited. A new process already made all of them movable.

**Test:** `tests/regression/adoption/canceled-move-pins-address.py`.
