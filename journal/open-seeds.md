# Failing simulation seeds and their causes

Replay one with `overlay-simulation --seed N --trace`. Any change to the product can shift a seed's
schedule, so a seed that starts to pass is no proof of a fix. The seeds below fail at b12a63a unless
another commit is named. [paths.md](paths.md#still-open) lists more.

## Fixed

| Seeds | Cause | Commit |
|---|---|---|
| 42011, 48953, 55305, 63528 | A path with over 3 s of delay was fenced after the copy of its last delivered frame had expired. No copy matched the reply's fingerprint, so the discarded frames were not repeated. Copies are now searched for 6 s. 10152, 12767, 29135, 81167 and 91063 also pass since | c0828bc |
| 44739 | A host rebooted twice in 0.4 s. The first boot's epoch fence request arrived 0.6 s late and fenced the second's paths. A request is now refused if its cookie precedes the last fence | 12b76d1 |
| 57965 | A marker waited 4 s in a paused peer, which became the path's round trip. The path was then filtered, its fence was due after 8 s, and held frames expired at 6 s. The wait is now capped at 2 s. 13735, 89609, 92133 and 95591 also pass since | f13188f |

Rejected for the first: treating every copy as lost when none matches. That needs no longer retention,
but any fingerprint mismatch would then duplicate frames.

The cap did not change the failure rate: 13 of seeds 1 to 15,000 fail before and after it. 13735 passes, and 13514 fails.

## Open

| Seeds | Kind | Cause |
|---|---|---|
| 35719, 44556 | P6 lost | The receiver was just adopted, and the sender has restarted within 2 s and has no current tables. One of its workers still sends without a lease, as to a stock host. Another has a lease and requests an epoch fence, which covers the paths of all workers. Inferred from the traces. The workers would have to share that the peer is managed |
| 57965 at f13188f | P7, 0.37 s overdue | No frame is lost now, but the capped wait still uses a round trip that measured a pause |
| 77619 | P6 lost | A broadcast fits two peers and is too big for a third. The sending guest is stalled, and its host is killed, which by the trace loses the queued too-big reply. That loss is allowed, but `may_await_stalled_sender` covers only frames that were sent to no peer. The checker is unchanged |
| 13307 | P6 lost | 6 ms after a restart with an empty disk, a host sends on a path that its previous epoch had fenced. Not traced further |
| 65710 | P7 in a move | Also failed as a loss in a move at 12b76d1. Not traced |
| 2529 at 12b76d1 | P7, 0.17 s overdue | Beside a black hole, a path fence request takes seven attempts and 0.9 s. It passes at b12a63a |
| 13514 at f13188f | P1 late fallback, by 1.5 ms | Not traced. The cap first changes the run 26 s earlier |

## A million seeds at 36c0dad

506 of seeds 1 to 1,000,020 fail. They were counted, not traced.

| Kind | Seeds | Examples |
|---|---|---|
| P1 format mismatch | 5 | 181690, 247813, 260906, 344810, 896831. In four, a handover closed the socket that held a frame |
| P1 late fallback or resumption at a filtered port | 74 | |
| P3 reordered | 3 | 632873, 762691, 799085 |
| P5 false signal or suspicion | 85 | |
| P5 late or missing signal | 21 | 72242, 132802 |
| P6 duplicated | 7 | 18854, 39695, 274033 |
| P6 lost | 96, 22 of them in a move | 92710, 110919 |
| P7 late | 215, 25 of them in a move | |

The same rule failed 395 of 10,000 seeds on the code of 0.2.0, with an earlier list of faults.

## Every small scenario at 36c0dad

57 scenarios ran with `--seed 4` on three uplinks with 1 and 4 workers, two at a time on 8-core machines. 316 of 342 runs passed.

| Runs | Outcome |
|---|---|
| `move-dead-path`, `random-builds`: 6 each | No violation, but this seed misses an expectation: the dead path carried nothing, and no VXLAN frame crossed |
| `floods` on UDP and AF_XDP: 4; `endurance` on AF_XDP with 4 workers: 1 | Void |
| `endurance`: 4; `evacuate` with 4 workers: 2 | P7: 1 to 462 late frames. `endurance` has had both of its floods at their higher rates since its last pass |
| `random-adoption`, `size-faults`, on AF_XDP with 4 workers | 37 frames and 1 frame lost after they crossed the fabric |
| `filters-and-moves` on UDP | One false too-big signal |
