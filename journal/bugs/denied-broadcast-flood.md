# Broadcasts that tag rules deny bypass overload shedding, and delay every tenant by seconds

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** one guest, no fault. A network with `default = "deny"` and 256 rules has 30 VMs on h2 and one on h1, with
15 tags each. The VM on h1 sends 40,000 broadcasts/s of 64 bytes (20 Mbit/s) that no rule allows, for 8 s. Another
tenant sends 500 frames/s from h1 to h2.

**Observed:** in 4 of 4 runs the other tenant's median delay was 1.3 to 1.9 s, and its longest 3.3 to 6.8 s, which is
longer than a lease. In one run it also lost 305 of 4,003 frames. h2 counted 3.4 to 7.7 million `drop_policy`, and no `drop_overload`.

**Cause:** only the time of `device->send()` is charged to a network (`LocalPorts::send_metered_frames`), and a network is
shed only once its deferred frames exceed the burst limit (`DeliveryScheduler::on_frames_deferred`). `Pipeline::deliver`
(`src/datapath/pipeline.cc:359`) runs `Policy::allows`, a scan of rules x tags, once for each local receiver
(`deliver_broadcast`, line 370), inside the loop that reads the uplink. That takes about 50 microseconds a packet here. A denied
copy is never queued, so the network is never shed (line 507), and the backlog grows in the socket that all tenants and the
lease requests share.

**Fix:** `Policy` matches each side to a bit set of rules, so a broadcast matches its source once and costs a few instructions for each receiver.
What fan-out still costs while the uplink has a backlog is the network's debt in `DeliveryScheduler`, and a network is shed by it. A shed broadcast
reaches its receivers' counters once per batch. In one run on a loaded machine the other tenant's longest delay was 4.9 ms.

**Not chosen:** charging the copies that join a queue. The queue limits already bound them, and the backlog of a pause would have been shed.

**Cost:** a network whose fan-out takes over a quarter of a backlogged worker's time loses frames as `drop_overload`. Unicast under rules costs a hash
lookup for each tag of the sender, even with one rule.

**Tests:** `tests/regression/stress/denied-broadcast-flood.py`, `Overload.DeniedBroadcasts*`, and `tests/datapath/policy_test.cc`.
