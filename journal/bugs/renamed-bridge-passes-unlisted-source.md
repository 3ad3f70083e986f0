# On a bridge with a new name that nothing ties to a network, ports that have sent from no VM's address reach each other

Status: open. Severity 1. Found by a developer. The rest of [untied-bridge-passes-unlisted-source](untied-bridge-passes-unlisted-source.md).

**Trigger:** The bridge has a name that the network's bridge did not have, and no VXLAN device. No port has a VM's `fe` address or `interface` name, and the two guests have sent only from unlisted addresses.

**Tried:** The saved bridge name fixed the parent bug. With a new name, 20 of 20 denied frames still pass.

**Not tried:** Blocking every untied host-only bridge while a network lacks its own would close it, and cut off other owners' guests. Reading the MAC address from the arguments
of the QEMU process that holds each TAP device would close it for QEMU guests.

**Test:** `tests/regression/adoption/renamed-bridge-passes-unlisted-source.py`, an expected failure.
