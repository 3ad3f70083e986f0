# A dead bystander host makes a moving VM lose its frames to live peers

Status: open. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** A host with 10 VMs of the network is dead. `web` broadcasts 5.6 Mbit/s, sends unicast to a live peer, and is migrated
between two healthy hosts. 34 Mbit/s of unicast to one VM on the dead host does the same.

**Observed:** In 3 moves, 1,248 to 1,668 unicast and 314 to 420 broadcast frames for the live peer were lost (3 of 3 runs), which is
over 200 ms of everything that the guest sends in each move. In two further runs, frames *to* the VM were delayed by up to 400 ms,
against a downtime of 50 ms.

**Cause:** `Departure::take_unsent_frames` (src/datapath/departure.cc:21) puts up to 16 MiB of frames for the dead host into the first
batch, and every route waits for that batch. Directed copies multiply each broadcast by the dead host's VM count. The guest's new frames
are held on the new host meanwhile. `Arrival::apply_batch` (src/datapath/arrival.cc:67) then pushes the transferred frames as the
*newest* of the VM's share, so `HoldPool::evict_frames` (src/datapath/hold_pool.cc:177) drops the live routes' frames first.

**Test:** `tests/regression/tenants/dead-bystander-evicts-moving-frames.py`, an expected failure.
