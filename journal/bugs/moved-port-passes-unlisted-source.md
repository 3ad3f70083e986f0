# While overlayd is down, a port that comes from another bridge gets a flood from an unlisted address

Status: open. Severity 1. Found by a developer. The rest of [moved-port-passes-filter](moved-port-passes-filter.md).

**Trigger:** overlayd is down, a port moves from an unrelated bridge to an adopted one, and a new port there floods from an address that no local VM lists. 1 of 20 denied frames arrives.
By reading, the same holds for any address if both ports come from another bridge, or if the moved one is no TAP device.

**Cause:** Without `CONFIG_NFT_BRIDGE_META`, a rule cannot see a port's bridge, and the bridge floods to the moved port before any attached one.

**Tried:** The fix of the parent bug covers listed addresses only. Not tried: applying it to every address, which would drop the first broadcast of each new port on every unrelated bridge,
and `meta ibrname` on the kernels that have it.

**Test:** `tests/regression/adoption/moved-port-passes-unlisted-source.py`, an expected failure.
