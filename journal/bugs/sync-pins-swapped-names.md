# `sync` gives a VM's frames to another guest for good, and `take-over` then gives that guest the VM's identity

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** an unmanaged host whose hypervisor sets no `fe` port address, such as plain QEMU with `tap%d`. Two guests restart in the other
order, and so get each other's interface names. One `sync` runs while they boot, as `--interval 5` will.

**Cause:** `list_expected_entries` (src/adopt/fdb_sync.cc:25-27) writes a static, sticky entry on the name alone, so the bridge can no longer learn
the true port. `collect_evidence` (src/bridge/port_identity.cc:84-88) then takes that entry for "the guest has sent from this address", which
raises the guess to `kNameAndSource` for every later `sync`, for `take-over`, and for overlayd (src/daemon/adopted_ports.cc:203).

**Test:** `tests/regression/adoption/sync-pins-swapped-names.py`, an expected failure.
