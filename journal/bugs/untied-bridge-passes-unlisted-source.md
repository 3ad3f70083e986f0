# On a re-created bridge without its VXLAN device, ports that have sent from no VM's address reach each other

Status: fixed. Severity 1. Found by a developer. The rest of [untied-bridge-passes-other-sources](untied-bridge-passes-other-sources.md).

**How it showed:** The bridge was new and had no VXLAN device. No port had a VM's `fe` address or `interface` name. 20 of 20 denied frames from an unlisted address passed.

**Cause:** Nothing tied the bridge to its network.

**Wrong guess:** That nothing observable tells it from another owner's host-only bridge. A reviewer pointed out that its name does.

**Fix:** overlayd saves each VNI's bridge name in `adoption.json`. While a network with local VMs has no VXLAN device, it blocks the ports of a host-only bridge with that name.
[A bridge with a new name](renamed-bridge-passes-unlisted-source.md) remains.

**Cost:** A new key in `adoption.json`, which earlier releases ignore. Another owner's host-only bridge that reuses the name is blocked until the network's VMs are removed.

**Test:** `tests/regression/adoption/untied-bridge-passes-unlisted-source.py`.
