# Trunk subport crosses networks

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a Neutron trunk, whose subport is a VLAN device on the TAP device with the parent's MAC address. `take-over` accepts both hosts. On the bypass, 18 of 20 frames of network 200 cross the parent's network with the sender's VLAN ID, and arrive on the receiver's VLAN of network 300. None arrives in network 200. With `--firewall` (bridged path), all are lost instead. It needs 8021q, and boots Debian's Linux 6.12 in QEMU for that (43 to 107 s).

**Likely cause:** Confirmed by `--firewall`: neither `find_bypass_obstacle` (src/bridge/fast_path/path_selection.cc:177) nor `check_guest_ports` (src/adopt/preconditions.cc:172) looks for devices above a port, and src/bridge/fast_path/transmit.h:193-199 punts a tagged frame into the port's own network before its VLAN device gets it.

**Test:** `tests/regression/cloud/trunk-subport-crosses-networks.py`.
