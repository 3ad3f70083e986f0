# An egress filter or qdisc on an adopted VXLAN device has no effect

Status: fixed. Severity 3. Found by a developer. The rest of [late-vxlan-filter-bypassed](late-vxlan-filter-bypassed.md).

**Observed:** A filter that discards every frame passes 20 of 20. The host's error names the device.

**Cause:** The classifier redirects a frame before the device's filters and qdisc.

**Failed attempt:** With the classifier as the last `clsact` filter, the discarding filter applied: 0 of 20 frames passed. But behind a filter that only sets a class, the kernel sent all 20 frames
and overlayd none, so they had no rules, tags or negotiated format. A qdisc would still have no effect.

**Second attempt, a prototype with `ip` and `bridge`:** A forwarding entry whose destination is the host's own address makes Linux hand the inner frame to another local VXLAN device,
without encapsulating it. That is a hook behind the filters and the qdisc, and it keeps large segments whole.

| On the VXLAN device | Frames at the second device, of 20 | On the uplink |
|---|---|---|
| Nothing | 20 | 0 |
| A filter that sets a class | 20 | 0 |
| A discarding filter, or `pfifo limit 0` | 0 | 0 |
| An entry for the destination, as FRR or a cloud's agent writes them | 0 | 20 |

The last row is a way past the rules, and those programs keep writing entries. Closing it needs a replaced destination address, which the operator's filters would then misjudge and which has no
place to wait while the frame is in a qdisc, or a classifier on every uplink's egress.

**Fix:** The destination is replaced, and waits in a BPF map under the frame's `skb->hash`, which survives the filters, the qdisc and an `ifb` device. Two forwarding entries lead the replacement
addresses to 127.0.0.1, so the device hands the frame to its own ingress, where the classifier restores it and gives it to the relay. A broadcast's replacement keeps the group bit.
Only the ports of a device with a filter or qdisc take this detour. A filter that matches an exact destination address still misjudges the frame.

**Rejected:** A policy rule that makes every route of a marked frame local needs no replaced address. But an adopted device learns nothing, so it floods each frame: 400 copies with 400 peers.
Copying the filters and the qdisc to an `ifb` device needs a replay of every kind of filter.

**Test:** `tests/regression/adoption/late-vxlan-filter-not-applied.py`, and `test_qdisc_and_filters_of_a_vxlan_device_apply`.
