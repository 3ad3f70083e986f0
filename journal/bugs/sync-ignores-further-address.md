# After a move, `sync` does not correct an unmanaged host's entry for the VM's further address

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** a VM with an `extra_macs` address of its own migrates. An unmanaged peer, whose VXLAN device has the default `learning`, had
learned that address. The guest announces only its primary address, as QEMU does.

**Observed** after two runs of `sync`: 20 of 20 frames reach the primary address, and 0 of 20 the further one. Repeated in 3 of 3 runs.
In the control the guest also announces the further address, and 20 arrive.

**Cause:** `build_host_view` (src/adopt/host_view.cc:86) lists only primary addresses, and `plan_network` keeps learned entries
(src/adopt/fdb_sync.cc:51). The entry leads to the old host until it ages out, or the peer hears that address.

**Test:** `tests/regression/adoption/sync-ignores-further-address.py`, an expected failure.
