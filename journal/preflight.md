# Pacing preflight

`rollout plan` must not disturb the fleet that it examines. Mock hosts answer probes at no cost, so the
problem showed only with 1,000 real hosts on the lab's underlay, on one busy machine.

| Version | Pairs | Time | False findings | Tenant frames lost |
|---|---|---|---|---|
| Every host probes 32 peers at once | 32,000 | 6.4 s | 714 blocked, 3,257 unreachable | 2,738 |
| 16 peers, about 8,192 lanes at a time, silent pairs probed twice | 16,000 | 8.0 s | 0 | 0 |

One run of each; the three changes were not measured separately. All 999,000 pairs on all lanes would
take about eight minutes at that rate, so sampling is the default and the report states its coverage.
