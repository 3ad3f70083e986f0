# A host on a restored disk that outdated witnesses confirm leaks frames across tenants, and goes on after a current witness is back

Status: fixed. Severity 1. Found by an independent model tester of a whole cluster under load.

**Observed:** about 1,150 frames crossed tenants in each direction, in the 10 s for which a current witness was
in reach.

**Cause:** the witnesses were asked only until the host was live.

**Fix:** until a controller sends tables, every worker goes on asking the witnesses that were silent or marked
their answer as provisional. It ignores all other messages from one that has not confirmed, so the two get no
lease. After an objection the controllers get 500 ms, and then the host stops forwarding and waits. The
runtime record carries both states across crashes and handovers.

The first fix left two gaps, which a model tester found by reading. A peer that is no witness got frames until 600 ms
after a current witness was in reach. Now each peer is asked at first contact, with the host's revision and a digest of its VMs in
their shared networks, and objects if its own tables are newer and give another digest. And a full `/run` emptied the record, so
that a crash made the tables trusted. Now `state-copy`, which grants that trust, carries the mark too.

A test that failed by chance under load showed a third. A witness also answered the request in 0.2.0's format, which has no
provisional mark, so after 100 ms its confirmation counted as final. That answer is now provisional unless it comes from 0.2.0.

**Remaining gaps:** only the witnesses protect a peer of 0.3.0 or an [unmanaged one](restored-disk-reaches-unmanaged-peer.md). The digest
covers names of networks, addresses and tags, but no rules.

**Cost:** a rebooted host that reaches no controller also stops if a returning witness knows of a harmless
later change. Its first exchange with a witness that was silent, or with any other peer, takes one more
round trip and a retransmission.

**Test:** `tests/regression/record/k9-restored-disk-reused-vni.py`, and `tests/daemon/test_reboot.py`.
