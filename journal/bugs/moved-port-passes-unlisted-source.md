# While overlayd is down, a port that comes from another bridge gets a flood from an unlisted address

Status: fixed for one moved TAP device; [other cases](two-moved-ports-pass-flood.md) are open. Severity 1. Found by a developer. The rest of [moved-port-passes-filter](moved-port-passes-filter.md).

**How it showed:** overlayd was down, a port moved from an unrelated bridge to an adopted one, and a new port there flooded from an address that no local VM lists. 1 of 20 denied frames arrived.

**Cause:** Without `CONFIG_NFT_BRIDGE_META`, a rule cannot see a port's bridge, and the bridge floods to the moved port before any attached one.

**Fix:** The first frame between an unknown port and a TAP device that overlayd has listed on another bridge is dropped. On an adopted bridge, the rest of that flood blocks its sender.
On any other bridge, the next frame passes.

**Cost:** On an unrelated bridge with a TAP device, a new port loses one copy of one frame if it sends or receives before overlayd has listed it.

**Test:** `tests/regression/adoption/moved-port-passes-unlisted-source.py`.
