# A lagging receiver judges a new gateway's multicast by the earlier gateway on its host

Status: fixed. The fix of [gateway-role-change-full-size](gateway-role-change-full-size.md) has replaced the one below. Severity 1. Found by the model that fixed
[gateway-tags-for-unknown-vm](gateway-tags-for-unknown-vm.md), of which it is the rest.

**Trigger:** `is_gateway` passes from one VM to another on the same host, and a receiver's tables lag. The new gateway sends from a further
address to a group that the IP destination does not imply, as IS-IS or LLDP do, without a tag option.

**Observed:** 201 of 201 denied frames arrived. Of broadcasts, 0 of 200 did.

**Cause:** Both MAC addresses of such a frame are arbitrary, so neither has room for an alias. Its mark says only that the gateway sent it.

**Fix:** The sender applies the rules to these frames too. A host whose VMs are all denied is sent nothing. A host with allowed and
denied VMs is sent a directed copy for each allowed one, which names the sender and is 6 bytes longer.

**Cost:** Those copies. A sender whose tables lack a rule that allows these frames now drops them. A lagging receiver drops
the copies of a gateway that it does not know, as it does its other frames.

**Tests:** `tests/regression/tenants/gateway-role-change-multicast.py`, `Aliases.ANewGatewaysMulticastGetsNoTagsOfTheEarlierOne`,
`Aliases.AGatewaysMulticastNamesItForAHostWithAllowedAndDeniedVms`.
