# Migration stalls hand back

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** The cloud begins a migration to a host after its hand-back has listed it as unmanaged, and before the owner changes. All frames of all tenants that leave that host stop for 6.5 s, and stay late for 16 s. A peer that drops the TCP probes widens the window in the script. Seed 7 of the checker met it without a fault, and two VMs that migrated away meanwhile lost 6,200 held frames.

**Cause:** A flush reported no peer while any local port had a queued frame, and the arriving VM's port queues its network's broadcasts.

**Fix:** A frame in a local port's queue goes to no peer, so only the gate of the received packets waits for it, as before for at most 500 ms. The other tenant's frames waited 0.01 s instead of 6.5 s.

**Test:** `tests/regression/record/migration-stalls-hand-back.py`.
