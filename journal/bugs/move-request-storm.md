# A move in a large network stalls every VM of the new host

Status: fixed. Severity 1. Found by a run of `thousand-local.toml`.

**How it showed:** with seed 5150 at d4ab888, h4 read no guest's ring for 11 s after a VM of the spanning network had moved to it. The run lost 2,255 frames and sent 401,373 move batches.

**Cause:** every VM of the network asks the new host for a grant. Each host paced only its own requests, so with one route it repeated the request every 40 ms on two paths, for 8 s.
From 1,000 hosts that is 50,000 packets a second. The replies congest the new host's uplink, and a worker reads no port while it is congested. The messages that would end the move wait in the same queues.
That run's host logs were not kept. The cause is inferred from its counts, and from a reproduction with the same symptoms on 250 hosts with slow links.

**Wrong guess:** the handover that followed. The first late frame precedes it, and all 20 handovers had finished after 1.3 s.

**Fix:** a route to a moved VM for which no unicast frame waits repeats its request after 0.4 ms for each VM of the network, at most 500 ms. The moved VM's own routes did so already.

| `move-request-storm.toml`, one run each | Before | After |
|---|---|---|
| Move batches | 114,169 | 6,569 |
| Frames lost | 450 | 0 |
| Moved VM reachable after | 5.3 s | 0.75 s |

**Cost:** in a network of over 25 VMs, a lost request delays the route's broadcasts by that interval, and not by 10 to 40 ms.

**Remains:** the rate is bounded, but does not fall with the link's. In a model of 250 engines, a link of 5,000 packets a second that stalls for 400 ms still builds a queue of 2.3 s (4.5 s before).

**Tests:** `MoveCongestionTest` in `tests/datapath/congestion_test.cc`, `tests/regression/scale/move-request-storm.sh`.
