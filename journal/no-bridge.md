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
