# Broadcasts to stopped or hung guests bypass overload shedding, and cost other tenants seconds and frames

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** one tenant, no fault. It has 200 stopped VMs on h2 (vhost-user ports without a front end). Its VM on h1 sends 100,000 broadcasts/s of
64 bytes for 8 s. Another tenant sends 500 frames/s from h1 to h2.

**Observed:** in 3 of 3 runs the other tenant's median delay was 2.8 to 10.2 s, and in two of them it lost 2,378 and 2,495 of about 4,000 frames.
h2 counted no `drop_overload`. Single runs of variants:

**Cause:** `LocalPorts::hold_frames` (`src/datapath/local_ports.cc:171`) takes a stalled port out of the `DeliveryScheduler`, so its network has no deferred work
and is never shed. Each batch is then copied into every port's queue, and each copy calls `evict_frames` (line 257), which scans all ports and builds a
`std::map`: the cost grows with the square of the ports. The 10 ms shortcut (lines 111 and 287) covers only the queue that was just evicted from. All
of it runs in the loop that reads the uplink.

**Fix:** a flush evicts once, not once for each port. The eviction cuts all the largest queues of the network to one size, so each of them takes the 10 ms
shortcut. Its time and that of the fan-out are charged to the network, as in [denied-broadcast-flood](denied-broadcast-flood.md).

**Not chosen:** dropping broadcasts for every stalled port of the network. A guest whose ring is full for a moment would lose frames because of a stopped sibling.

**Failed attempt:** that alone left delays of up to 1 s on a loaded machine. A batch could outlast the 10 ms, so that every batch was copied, and the sixteenfold
capacity of a start was filled and evicted uncharged. The shortcut now lasts 0.5 ms for each queue that was cut, an excess is evicted in steps, and holding is
charged beyond four times the normal capacity.

**Still open:** the first filling of the queues delays other tenants once. On a loaded machine that was 46 ms in one run, and 68 to 163 ms in six runs within 2 s of a start.
A seventh, on CPUs that builds were using, lost nothing but failed the script's 500 ms with 671 ms.

**Cost:** after a start, a backlog of broadcasts beyond four times the hold capacity can be shed while the guests have not reconnected.

**Tests:** `tests/regression/stress/stopped-guests-broadcast-flood.py`, and `Overload.BroadcastsToStalledGuests*`. Of those two, only the one about a start fails without the fix, because
the virtual clock does not see the cost of a scan.
