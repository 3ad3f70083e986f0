# A fragment leaves its flow if 64 other datagrams of its VM precede it

Status: fixed, unless [those datagrams are unfinished](unfinished-fragments-reordered.md). Severity 2. A documented limit, reproduced by a model that reviewed those.

**How it showed:** A VM sent 64 other fragmented datagrams between the first and the last fragment of one, and the underlay's paths differed by 50 ms. The flow's next datagram overtook that
fragment in 14 of 16 flows.

**Cause:** A later fragment has no ports, so only a stored entry gives its flow. Each new datagram displaced the oldest entry, although the others were finished.

**Fix:** Beside the newest 64 entries, a VM has 64 older ones, of which those that have had their last fragment are displaced first.

**Cost:** Up to 128 entries of 16 bytes for each VM that sends fragments, also in a move and a handover.

**Tests:** `tests/regression/adoption/interleaved-fragments-reordered.py` and `tests/datapath/fragment_cache_test.cc`.
