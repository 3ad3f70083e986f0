# Many `extra_macs` stop a host's forwarding for seconds, and make every handover fail

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** plain use, no fault. One network has 128 VMs with 256 `extra_macs` each. `overlayctl vm add` puts one
more VM of it on host h1, while another tenant sends 2,000 frames/s from h1 to h2. Then `overlayd --handover` runs on h1.

**Observed:** h1 forwards nothing for a time that grows with the square of the addresses in its tables.

**Cause:** `src/datapath/membership/address_owners.h:24`. `AddressOwners::get_or_create` runs `std::erase_if` over the whole map
for each new address. `ExtraAddresses::set_vm` calls it inside `Engine::apply_tables`, on the forwarding thread
(`src/daemon/data_plane.cc:126`) and under a mutex that all workers share. The new process of a handover does the same at
`src/daemon/handover/handover_target.cc:96`, and misses the fixed `kPrepareTimeout` (`src/daemon/handover/handover_source.cc:23`).

**Fix:** `AddressOwners` sweeps only when it has doubled, and a VM whose list is unchanged is skipped. The handover succeeds.

**Still open:** the update is applied in one piece, so in two runs on a loaded machine the 32,768 addresses stopped the other tenant for 45 and 86 ms. See
[large-tables-block-handover](large-tables-block-handover.md).

**Tests:** `tests/regression/stress/extra-macs-stall.py`, and `tests/datapath/address_owners_test.cc`.
