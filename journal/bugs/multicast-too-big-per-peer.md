# An oversize multicast frame gives one too-big signal per peer, whenever two are handled together

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Trigger:** plain use. A guest sends several oversize broadcasts or multicast frames in a burst, on a network with several other hosts.

**Observed** in 3 of 3 runs: 198 to 200 events with 4 peers, and the same in `too_big`. IPv6 multicast gets repeated ICMP replies in the same way. By the code the factor is the number of peers, so
one guest fills the event queue, and reaches the rollout gate's 100 signals a second, that many times sooner.

**Cause:** `Peer::handle_oversize_frame` (src/datapath/peer_frames.cc) remembered only `last_signalled_broadcast_id`, but each peer releases all its frames before the next one starts.

**Fix:** `BroadcastSignals` keeps the lowest signalled limit of each of a worker's last 16,384 broadcasts, in 128 KiB.

**Not covered:** copies that pass through a handover or wait for a move, and copies that a falling MTU drops on the path, are still signalled for each peer.

**Tests:** `Size.ABurstOfOversizeBroadcastsGetsOneEventForEachFrame`, `tests/regression/devices/multicast-too-big-per-peer.py`.
