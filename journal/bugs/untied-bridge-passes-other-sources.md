# On a bridge that nothing ties to a network, a VM's other source addresses pass

Status: fixed. Severity 1. Found by a developer. The rest of [unattached-ports-bypass-rules](unattached-ports-bypass-rules.md).

**How it showed:** The bridge had no VXLAN device, and the ports had neither libvirt's address nor their `interface` name. 20 of 20 denied frames passed from an `extra_macs`
address, and from an unlisted one.

**Cause:** The nftables table dropped only the frames from a VM's `mac`.

**Fix:** Such a frame also blocks its port in both directions, until the host's set of VMs changes or overlayd restarts and the port has to send one again. The `extra_macs` of a
network without a bridge on this host are dropped too. [One case](renamed-bridge-passes-unlisted-source.md) remains.

**Cost:** On a host-only bridge, another owner's guest with one of those addresses is cut off.

**Test:** `tests/regression/adoption/untied-bridge-passes-other-sources.py`.
