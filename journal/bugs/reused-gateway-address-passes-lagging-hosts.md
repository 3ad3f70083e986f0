# A VM beside an unmanaged gateway passes as that gateway where no host knows of the VM

Status: open. Severity 1. Found in a review of [unconfirmed state](../unconfirmed-state.md).

**Trigger and effect:** A VM on the host of an unmanaged gateway takes an address that the gateway has used in the last 5 minutes. A receiver that is cut off from the controllers, together with all its witnesses,
gives its frames the gateway's tags. So does every receiver until the VM is in the inventory.

**Cause:** Kernel VXLAN sends the same bytes for the VM and for the gateway. To the receiver and its witnesses, this history also looks exactly like one in which all controllers are down and the gateway keeps sending.
Any receiver must therefore deliver the frames in both histories, or in neither.

| Option | Why not |
|---|---|
| Deliver in neither: a controller must renew each address every few seconds | An outage of the controllers would then stop all traffic through such a gateway, in every network with rules. It would still not cover a VM that is not in the inventory |
| Ask more witnesses | It makes the partition less likely, and leaves the same two histories |
| Ask the agent of the gateway's host on which port it has the address | It is the only source that can tell. The agent has no channel to other hosts, and an exempt gateway has no agent. Not built |

An unmanaged host does not check its guests' source addresses, so a VM there can also send from the gateway's own address. Adopting the gateway's host ends both.

**Test:** `tests/regression/devices/reused-gateway-address-passes-lagging-hosts.py`, an expected failure.
