# Pacing preflight

`rollout plan` must not disturb the fleet that it examines. Mock hosts answer probes at no cost, so the
problem showed only with 1,000 real hosts on the lab's underlay, on one busy machine.

| Version | Pairs | Time | False findings | Tenant frames lost |
|---|---|---|---|---|
| Every host probes 32 peers at once | 32,000 | 6.4 s | 714 blocked, 3,257 unreachable | 2,738 |
| 16 peers, about 8,192 lanes at a time, silent pairs probed twice | 16,000 | 8.0 s | 0 | 0 |

One run of each; the three changes were not measured separately. All 999,000 pairs on all lanes would
take about eight minutes at that rate, so sampling is the default and the report states its coverage.

## Judging silence

On a loaded machine 7 of 11 preflights still reported blocks with no fault injected. A second probe
replaced the first, so a pair failed if any of its 32 paths was silent in that one probe. Reading the code
showed two more causes. A host lists all 16 lanes whichever it probed, so `--lanes 1`, which the runbook
recommended, took the other 15 for silent. And a host that answered late or with an error was never asked
again.

An answer is proof and silence is not, so results now accumulate: a path passes if any probe crossed it,
and its MTU is the best seen. Rounds repeat until one improves nothing. Overload shrinks with the set of
suspects, while a real filter costs one repeat, as before. A fixed three rounds was the alternative: it
is slower for a real filter and no safer under load.

With real daemons, 20 hosts and their traffic shared four cores with 12 busy loops. None of 12 preflights of 320
pairs, half at `legacy` and half at `switched`, reported a block, silence or an MTU below 1,600. Each took 1.4 to 5.2 s.

## Pacing within a host

The lab's P7 check showed that a preflight delayed tenant frames by hundreds of milliseconds: each host
started all 32 paths to all of its peers at once, and the late replies caused retransmissions. The
table has the longest frame delay in `scenarios/preflight.toml` (8 hosts, seeds 1 to 3, alternating with
the first row), and one run of 20 hosts with Geneve filtered toward 4. The machine's load average was 30 to 55.

| Version | Longest delay | Preflight with the filter | Its longest delay |
|---|---|---|---|
| All peers at once | 94 to 400 ms, in 6 runs | 6.3 s | 895 ms |
| The controller commands one peer at a time | 25 to 86 ms | 103 s | 102 ms |
| The host starts one peer every 50 ms, and each host begins at another peer (chosen) | 7 to 15 ms | 7.4 s | 16 ms |

With the controller's pacing every batch waits 2 s for its silent pair. The two parts of the last row
were not measured separately.
