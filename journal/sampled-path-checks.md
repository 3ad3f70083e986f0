# Path checks that do not test every pair

## Problem

Before a rollback step or `contracted`, every host exchanged an echo with every peer. With a spanning network that is quadratic.
The check exists so that no pair loses its last working format, and that must also hold for an idle pair.

## Options

| Option | Verdict |
|---|---|
| Test a sample, and nothing else | Cuts off an untested pair on which VXLAN is filtered |
| Sweep all pairs slowly in the background | Misses a filter that is newer than the sweep, and is still quadratic |
| Let the controller raise a failing pair's hosts again | Needs a controller within the 6 s for which frames are held |
| Test a sample, and let an untested pair fall back by itself | Chosen. `contracted` already did that toward VXLAN, so the change makes that exception symmetric |

A host that steps down after a sampled check gets `keeps_new_format` in its assignment. Up to 32 hosts still test every pair, which is linear,
so small fleets and single hosts behave as before. So does a fleet with a host of release 0.4.0, which cannot fall back.

An unmanaged host must hold no frame in Geneve. `stage legacy` for named hosts therefore returns such a host to `expanded`, from where it takes the step again behind a complete check.
That needed no new state in the rollout besides one flag.

The first design reported Geneve as open for as long as the exception was possible, as `contracted` does for VXLAN. That would have refused a handover to
`overlayd-vxlan` after every large rollback. Geneve now counts as open only on a host that has used the exception.

## Results

One run each, on four shared CPUs. The mocks count the echoes that `overlayd` would send, with 100 active peers each.

| 5,000 mock hosts | 95fade1d | Now |
|---|---|---|
| `contracted`: echo requests, and seconds | 12,495,000; 3.7 | 540,000; 2.0 |
| `switched` to `legacy` | 33,563,286; 2.0 | 592,920; 1.25 |

| `thousand-local.toml`, real hosts | 95fade1d | fe9291ad |
|---|---|---|
| 100 hosts: rollback to `expanded`, s | 0.69 | 0.78 |
| 100 hosts: control packets, % of tenant packets | 158 | 168 |
| 250 hosts at 5,000 frames/s, both runs **void**: rollback to `expanded`, s | 8.0 | 2.5 |
| The same: control packets, % | 531 | 273 |

At 100 hosts there is no gain. The second column also has other changes to the transport. The goals of 1 s and 50% at 1,000 hosts were not measured.
Earlier captures put the leases of sparse pairs alone above 50%, and this change does not touch them.

With 33 adopted hosts, an untested pair with VXLAN filtered lost no frame through the rollback, the return to VXLAN and a hand-back (`tests/adopt/test_sampled_rollback.py`).
