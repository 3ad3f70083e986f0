# Without its single VXLAN device, a bridge blocks all local guests

**Status:** open. **Severity:** 2.

Found by an independent model tester of the clients and connectors.

**Trigger:** An adopted host has FRR's single VXLAN device and a declared VM. The device is deleted, as for a change of its options.

**Observed:** The guests of every VLAN no longer reach each other until the device is back. docs/adoption.md says that they do, under their rules, and
so does the kernel.

**Cause:** `PortBinder::add_bridges_without_tunnel` (src/bridge/port_binder.cc) keeps only a bridge's single VNI. A bridge with `kAnyVni` gets VNI 0,
which blocks every port.

**Test:** `tests/regression/connectors/single-device-removal-blocks-local-guests.py`, an expected failure.
