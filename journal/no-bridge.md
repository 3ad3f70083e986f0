# No translating bridge

## Problem

Converted and unconverted hosts must talk for weeks. One known answer is a gateway that translates
between VXLAN and Geneve.

## Options

| | Gateway | Both formats on each host |
|---|---|---|
| Path | Two underlay crossings, through a few machines | Direct |
| Capacity | With half of the fleet converted, half of all pairs are mixed: 1.5 M frames/s at Miravel | None extra |
| Order | Each pair changes path twice, onto the gateway and off it, and each change needs a drain through a third party | One drain per lane |
| Tags | Lost on the VXLAN side unless the gateway holds every tenant's inventory | The receiver has them from the inventory |
| MTU | The smaller of two paths, signalled from the middle | Measured by the sender |
| Failure | A gateway outage cuts mixed pairs | No shared component |

A gateway is needed only if some pair shares no format. The stage barriers rule that out: no host stops
accepting VXLAN until every host has confirmed that it can do without. The one remaining case, a
VXLAN-only build that returns after `committed`, is served by reopening VXLAN for that pair.

We did not build the gateway, so the table is reasoning and not measurement. The price of the choice is
that every host needs the dual-format build before the fleet can contract.

## A gateway that will never speak Geneve

The reasoning above assumed that every host can get the dual-format build. A hardware VTEP cannot, and one
of them kept the whole fleet at `switched` for good. This is the case that bridges exist for, so the choice
was made again.

| | Translating bridge in front of the gateway | Hosts of its networks stay at `switched` | Exempt host |
|---|---|---|---|
| Who keeps VXLAN | The bridge | Every member host, toward every peer | Every member host, toward that address only |
| Path | An extra hop, which all north-south traffic crosses | Direct | Direct |
| New machinery | A redundant service, with its own drains and MTU signals | Per-host barriers. A VM's move would have to roll its new host back | One flag in the tables |
| After `finalize` | Every host can drop the VXLAN code | No finalize | Member hosts cannot run `overlayd-geneve` |

We chose the exempt host. A host already sends plain VXLAN to an unmanaged peer, and `contracted` already
had a per-peer exception, so the flag only keeps both in force. A gateway network usually spans the fleet,
which makes the second option the same as no rollout. The bridge was again not built; its one gain is
removing about 40 lines of codec from the member hosts.

What the flag costs: the controller must keep builds that cannot serve the gateway out of its networks, at
each edit and each join. Release 0.2.0 ignores the flag, so it is announced in Hello, and an older build is
left absent instead of being stopped, because it still forwards correctly up to `switched`.
