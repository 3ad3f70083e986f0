# `sync --force` cannot remove a multicast group, so every broadcast arrives twice

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** `sync --force` exited 0, the group's entry stayed, and 100 broadcasts arrived as 200 copies.

**Cause:** Linux matches a destination by address, port, VNI and outgoing device, and reports success if none matches. The removal
named only the address.

**Fix:** an entry keeps those attributes and sends them back. `sync` and `hand-back` plan again after applying, and fail if
changes remain. A VXLAN device with an unsupported layout no longer stops them for the other networks.

**Tests:** `tests/regression/adoption/sync-keeps-multicast-group.py`, `SyncRemovesDestinationsWithTheirOwnDevicePortOrVni`,
`VxlanDeviceOutsideABridgeStopsNeitherSyncNorHandBack`.
