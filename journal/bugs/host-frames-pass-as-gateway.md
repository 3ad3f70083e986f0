# What the host sends on a gateway's relay or TAP device enters the tenant's network

Status: fixed. Severity 1. Found by a model tester, from other projects' reports.

**Cause:** A gateway may use any source address, and a TAP device does not tell who has transmitted a frame.

**Fix:** The port discards frames from its device's own address, which is what DHCP, LLDP and IPv6 use. The hold devices and the segmenter already accept only frames with the classifier's tags or mark.

**Rejected:** A program on the relay's egress. `PACKET_QDISC_BYPASS` skips it, `tap` ports have no classifier, and release 0.4.0 would replace it with one that drops everything.

**Not covered:** A program with `CAP_NET_RAW` that forges another source address.

**Tests:** `tests/regression/adoption/host-frames-pass-as-gateway.py` and `tests/regression/devices/host-frames-pass-on-tap-gateway.py`.
