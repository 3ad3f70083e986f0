# Large packets for an unmanaged host vanish if a router has a smaller MTU

Status: fixed if the router sends ICMP. Severity 2. A documented limit, reproduced by the model that fixed it.

**Trigger, with no fault:** The path to an unmanaged host has an MTU of 1,400, the inventory has no `underlay_mtu` for it, and the sender is adopted.

**Observed:** 5 packets of 1,500 bytes get no reply and no signal. Before the adoption all arrive, because the kernel sets no DF and the router fragments them.

**Cause:** Only probes lowered an MTU, and a kernel answers none. The router's ICMP error was ignored.

**Fix:** Toward an unmanaged peer, the error's MTU applies for 10 minutes, as in RFC 1191, and the frame that it quotes gets its signal. All 5 packets do.
Toward a managed peer, ICMP is still only a hint.

**Cost:** A forged ICMP error can lower the MTU toward an unmanaged host to 576. The frames of the first round trip get no signal if the router limits its errors or quotes
too little. A quoted IPv4 packet without DF gets an event. A restart or handover forgets the MTU until the next error.

**Remains:** [unmanaged-path-without-icmp](unmanaged-path-without-icmp.md).

**Tests:** `tests/regression/adoption/unmanaged-path-below-configured-mtu.py`, and `Size.IcmpLowersOnlyTheMtuOfAnUnmanagedPeerAndForTenMinutes`.
