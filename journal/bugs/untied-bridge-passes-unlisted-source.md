# On a bridge that nothing ties to a network, ports that have sent from no VM's address reach each other

Status: open. Severity 1. Found by a developer. The rest of [untied-bridge-passes-other-sources](untied-bridge-passes-other-sources.md).

**Trigger:** The bridge is new and has no VXLAN device. No port has a VM's `fe` address or `interface` name, and the two guests have sent only from unlisted addresses.

**Why no fix is possible:** The devices, their settings and every frame are then the same as for two guests of another owner on a host-only bridge, which must keep
working. Nothing that overlayd can observe tells the two cases apart. Either kind of port evidence, the VXLAN device, or one frame from a VM's `mac` ends the case.

**Test:** `tests/regression/adoption/untied-bridge-passes-unlisted-source.py`, an expected failure.
