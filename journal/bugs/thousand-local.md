# `thousand-local.toml` stays at `committed` and loses frames

Status: fixed. Found by an independent model tester of scale.

**How it showed** (seed 5150, d4ab888, idle 32-core machine):
1. A host stalled for 11 s after a move: see [move-request-storm.md](move-request-storm.md).
2. The fleet stayed at `committed`, with at least 200 hosts absent; the list of blockers ends at 200. The run sent 1.7 M echoes for 500,000 pairs.
3. At least 36 frames and one too-big signal were lost 6 to 9 s after `stage contracted`, while the pairs changed to Geneve. No status showed `committed` yet. The fabric was up to 1.6 s late in the run. Not traced.

**Changed for 2:** all hosts asked their peers at once, and a host whose command failed then asked all its peers, not its half. Now 128 hosts ask at a time, a batch with an error ends the round,
and the next round asks only for the halves that are missing. Every pair must still answer. Whether ping timeouts or a replica's lease made the hosts absent is unknown, because no logs were kept.

**Cost:** the check takes one round trip through etcd for each 128 hosts, and a hung host delays the later batches by 25 s. It still begins again after 60 s, or on another replica.

**Measured** at 3967c97 on the idle machine: seeds 6101 to 6104 each reached `contracted` with no violation, and `legacy` to `contracted` took 8.8 to 10.9 s.
All four runs were **void** for P7: the four fabric threads ran up to 0.4 s late in the stage changes, and a frame needed 1.4 to 1.8 s of room. Release 0.2.0 is void on this
machine too. The loss of 3 did not recur, so it is taken for an effect of 2, which is not proven.

At 752646d, seeds 7201 to 7203 also reached `contracted` with no violation, and were void. They took longer, and needed 2.3 to 3.5 s of room. The cause of that rise is not traced.

**Tests:** `test_large_fleet_is_checked_in_batches_that_survive_an_error` in `tests/control/test_contract.py`; `tests/regression/scale/thousand-local.sh` (Extended).
