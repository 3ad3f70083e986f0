# Under a rule with ports, a fragment that overtakes the first one of its datagram is denied

Status: open. Severity 3. It needs an underlay that reorders one flow, or a guest that sends its last fragment first.

**Cause:** Only the first fragment has the ports, and each frame is judged when it arrives.

| Option | Why not |
|---|---|
| Allow every later fragment, as a router's access list does | A denied datagram would reach the guest, apart from its first fragment, and fill its reassembly queues. "Fragments bypass nothing" would no longer hold |
| Hold the fragment until its first one is judged | It is the right fix, and was not built. The classifier judges the frames between two guests of a bridge, and would need a hold device for them. The held frames would also need a budget for each tenant, and would have to follow a handover and a move |

The fragment is counted and sampled like any denied frame, so the loss is not silent.

**Test:** `test_fragment_that_overtakes_the_first` in `tests/policy/test_connections.py`, an expected failure.
It sends the first fragment only once the later one is judged. Without that wait, the datagram arrived in 5 of 30 runs of fb0903a8, and with it in none of 60.
