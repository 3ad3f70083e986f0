# VXLAN frames for an adopted host are not sent again after a brief outage

Status: open, after a failed attempt. Severity 2. Found by a developer, as the limit of the fix for [K27](k27-brief-outage-loss.md).

**How it shows:** a frame that the underlay drops is lost if a later one arrives. In Geneve it is sent again.

**Cause:** these frames have no sequence numbers. Linux drops a VXLAN packet with reserved bits, and a hand-back can give a frame in flight to the kernel, even while `overlayd` is down.
The classifier also overwrites some of those bits with its arrival epoch. The end of a long detour can likewise still repeat such frames.

**Failed attempt:** a prototype narrowed the arrival epoch to 18 bits, and let an adopted host ask for numbers. It had no part for the hand-back yet. This bug's script and
[the detour's](adopted-receiver-detour-repeats-frames.md) both passed, but their veth uplinks have no GRO, which a NIC has by default.

The kernel's VXLAN socket has port 4789, so GRO handles the packets before the classifier sees them. `vxlan_gro_receive` takes packets with different reserved bits for different flows.
It keeps each TCP segment for a later merge, except one with PSH, which therefore overtakes the rest of its flow. With numbers the uplink itself reorders, and only an answer from the sender restores the order.

| With GRO on the uplink | Without numbers | With numbers |
|---|---|---|
| Frames sent again in 9 s of iperf3 without a fault | 0 in 3 runs | 425 to 1,889 in 5 runs |
| Control messages in that time | 1,434 to 1,832 | 7,102 to 12,933 |
| Bursts of 6 TCP segments while the return path is down for 0.8 s | All in order | 8 of 9 reordered, and 7 of them with a repeated segment |

Without GRO, the prototype kept the order. A receiver also skips gaps in overload and after a restart, so it would have reordered TCP on real hosts in order to save a lost frame. It was dropped.

**Not tried:** masking the inner EtherType of numbered frames, which hides them from GRO but from every other VXLAN decoder too. Turning GRO off was [rejected earlier](../adoption-bridges.md#gro-and-offloads).

**Tests:** `tests/regression/adoption/adopted-receiver-outage-loss.py`, an expected failure. `tests/regression/adoption/gro-keeps-flow-order.py` passes, and failed with the prototype.

**Release 0.5.0:** no VXLAN frame has a number any more. The script's network has [loss repair](../loss-repair.md), which works in Geneve, its control.
