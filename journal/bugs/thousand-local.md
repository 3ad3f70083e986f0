# `thousand-local.toml` stays at `committed` and loses frames

Status: open. Two causes are removed, and the scenario has not run on 1,000 hosts since. Found by an independent model tester of scale.

**How it showed** (seed 5150, d4ab888, idle 32-core machine):
1. A host stalled for 11 s after a move: see [move-request-storm.md](move-request-storm.md).
2. The fleet stayed at `committed`, with at least 200 hosts absent; the list of blockers ends at 200. The run sent 1.7 M echoes for 500,000 pairs.
3. At least 36 frames and one too-big signal were lost 6 to 9 s after `stage contracted`, while the pairs changed to Geneve. No status showed `committed` yet. The fabric was up to 1.6 s late in the run. Not traced.

**Changed for 2:** all hosts asked their peers at once, and a host whose command failed then asked all its peers, not its half. Now 128 hosts ask at a time, a batch with an error ends the round,
and the next round asks only for the halves that are missing. Every pair must still answer. Whether ping timeouts or a replica's lease made the hosts absent is unknown, because no logs were kept.

**Cost:** the check takes one round trip through etcd for each 128 hosts, and a hung host delays the later batches by 25 s. It still begins again after 60 s, or on another replica.

**Measured:** with `--scale 0.25` (250 hosts, 12 loaded cores) the scenario passed in its one run, and `legacy` to `contracted` took 3.7 s. A reduced scenario of 250 hosts also passed before both changes,
so this does not show that 1,000 hosts pass.

**Tests:** `test_large_fleet_is_checked_in_batches_that_survive_an_error` in `tests/control/test_contract.py`; `tests/regression/scale/thousand-local.sh` (Extended, expected to fail).
