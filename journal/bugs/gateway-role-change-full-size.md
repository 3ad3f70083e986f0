# A lagging host with allowed and denied VMs judges a new gateway's full-size multicast by the earlier gateway

Status: fixed. Severity 1. The rest of [gateway-role-change-multicast](gateway-role-change-multicast.md), found by the model that fixed that.

**Trigger:** As there, but the receiving host also has a VM that the new gateway may reach, and the frame has no room for a directed
copy's 6-byte trailer in the path's MTU, or in its lower bound before the first measurement. By the code, a denied VM that the sender's
tables lack is exposed in the same way, at any size.

**Cause:** The sender then falls back to one frame for the whole host, which names only "the gateway".

**Considered:**
- Refusing the frame would end the leak, but lose IS-IS's padded hellos in such a network for good, without any change of the role.
- Lease requests could name the host's gateways, but their number has no bound. A revision or a digest in their place would make any
  lagging receiver drop these frames.
- Both formats have 8 reserved bits in common, which are too few to name a VM.

**Fix:** A 14-byte notice precedes each such frame on its path, with a digest of the frame and of the sending gateway's `mac`. In a network with
rules, the receiver delivers the frame only if that digest matches the gateway in its own tables. This holds whichever host lags, so the sender no longer
applies the rules or sends a copy for each allowed VM.

**Cost:** One more packet for each such frame and host, and a hash of the frame on both. In a network with rules, the frame is also lost if its notice
is, or if the receiver crashes between the two. While the hosts disagree on the gateway, the allowed VMs lose these frames, as they do its others.

**Tests:** `tests/regression/tenants/gateway-role-change-full-size.py`, `Aliases.AGatewaysMulticastNamesItForAHostWithAllowedAndDeniedVms`,
`Aliases.AnEarlierGatewaysMulticastGetsNoTagsOfTheNewOne`, `Aliases.AHandoverAfterAGatewayNoticeLosesNoFrame`, `Aliases.AGatewaysMulticastOnADeadPathIsSentAgainWithItsNotice`.
