# On a bridge with a new name that nothing ties to a network, ports that have sent from no VM's address reach each other

Status: fixed. Severity 1. Found by a developer. The rest of [untied-bridge-passes-unlisted-source](untied-bridge-passes-unlisted-source.md).

**How it showed:** The bridge had a name that the network's bridge did not have, and no VXLAN device. No port had a VM's `fe` address or `interface` name, and the two guests
had sent only from unlisted addresses. 20 of 20 denied frames passed.

**Cause:** Such a bridge looks like another owner's host-only bridge, and overlayd left those alone.

**Fix:** While a network with rules and at least two local VMs has lost its bridge, overlayd blocks every host-only bridge that may replace it. That excludes a bridge with an IP address,
a firewall bridge, one whose ports all have addresses derived from other guests', and one that had guests before. `adoption.json` has the names of the last kind.

**Rejected:** Reading the MAC address from the arguments of each TAP device's process covers only QEMU, and not its hot-plugged interfaces.

**Cost:** In that state, another owner's new host-only bridge with such ports is blocked, and named in the host's error, until the network has a bridge or no VMs here. `adoption.json` has a new key,
which earlier releases ignore. As for any new bridge, the block begins when overlayd has seen it.

**Tests:** `renamed-bridge-passes-unlisted-source.py` and `missing-bridge-blocks-other-bridge.py` in `tests/regression/adoption`.
