# `vm move NAME OLD_HOST --force` cannot cancel a move whose new host died after the arrival

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** The guest attaches on the new host, which dies before it has retired the old one. The guest is resumed on the old
host. That phase lasts about 10 ms, or up to 4 s while a peer is slow; the script pauses a peer for about a second.

**Observed:** It exits 3, also after 15 s of `--wait`: "its previous move has not finished; if that migration failed, cancel it
by moving the VM to its old host with --force". 601 of 601 frames are lost (3 of 3 runs). The move cannot finish while the new
host is dead. `--cold` does recover it, but is documented for stopped VMs.

**Cause:** src/inventory/edit.cc:277 recognizes a cancellation by `vm.host_address() == destination`. After `record_arrival`,
the old host is in `previous_host_address`.

**Test:** `tests/regression/tenants/cancel-refused-after-arrival.py`, an expected failure.
