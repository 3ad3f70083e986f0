# Migration stalls hand back

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** The cloud begins a migration to a host after its hand-back has listed it as unmanaged, and before the owner changes. All frames of all tenants that leave that host stop for 6.5 s, and stay late for 16 s. A peer that drops the TCP probes widens the window in the script. Seed 7 of the checker met it without a fault, and two VMs that migrated away meanwhile lost 6,200 held frames.

**Likely cause:** Read, and the 6.5 s agree. A flush reports no peer while any local port has a queued frame (src/daemon/worker.cc:463, src/datapath/local_ports.cc:408). The arriving VM's port queues the network's broadcasts (src/bridge/guest_directory.cc:76), so every peer's gate stays closed, at most for `kFlushTimeout` (src/bridge/owner_change.h:78).

**Test:** `tests/regression/record/migration-stalls-hand-back.py`.
