# A `tap` guest's own firewall runs on the worker, and other tenants wait over 100 ms for it

Status: fixed. Severity 2. Found by an independent model tester of ports and devices.

**Trigger:** a namespace guest has a linear nftables chain of 64,000 rules, which a container's tenant controls. Another VM of its network sends it 500 datagrams at once.

**Expected:** another tenant's frames wait at most 10 ms.

**Observed** in 3 of 3 runs (9 of 9 bursts; one run had 60,000 rules): they wait 84 to 372 ms. With 20,000 rules: 4, 6 and 33 ms. **Control** (the same rules, not hooked): 2 to 6 ms. The machine was loaded.

**Cause:** `writev` on a TAP device runs the guest's whole receive path. `TapPort::send` (src/io/tap/port.cc) writes up to 64 frames with no look at the clock, and `DeliveryScheduler` (src/datapath/delivery_scheduler.cc)
cannot learn the cost: `on_frames_sent` caps a send at `kMaxCharge` (1 ms) as if it had been preempted, and `get_send_limit` never goes below 8 frames. So the network is also undercharged, and its queue looks short.

**Fix:** a TAP send ends after 1 ms, and the rest is deferred, not held as for a full guest. `kMaxCharge` is then about the true cost. If the sender is local, its network's
ports are not read until that rest has left. In one run on a loaded machine the other tenant's longest delays were 12, 16 and 33 ms.

**Not chosen:** short sends from `LocalPorts`, which would stop the coalescing of segments.

**Still open:** one write cannot be interrupted, and a local broadcast makes one for each receiver.

**Cost:** a read of the clock for each write.

**Tests:** `tests/regression/devices/guest-firewall-stalls-worker.py`, `Overload.ABurstForASlowGuestDelaysAnotherNetworkByOneTimeout` and `Overload.ALocalSenderIsReadNoFasterThanASlowGuestAccepts`.
