# `sync --force` cannot remove a multicast group, so every broadcast arrives twice

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** that step, on VXLAN devices created with `group 239.1.1.1 dev eth0`. Linux requires `dev` with a group.

**Cause:** the entry is `dst 239.1.1.1 via eth0`. `append_fdb_entry` and `send_fdb_request` (src/bridge/netlink.cc:141-186) ignore
`NDA_IFINDEX`. Linux matches a destination by address, port, VNI and interface, and reports success if none matches.

**Test:** `tests/regression/adoption/sync-keeps-multicast-group.py`, an expected failure.
