# Review of the tests that changed after 71819d3a

A model that wrote none of the changes compared every changed test, checker, harness and scenario with that commit.

## The two looser checkers

Each seed was traced at a2383068, where it fails with the old checker.

| File | Seed | Verdict |
|---|---|---|
| `lab/rule/rule.cc` | 85021916: the round trip is 0.71 s, and the receiver is killed 0.58 s after a frame began to wait behind a gap | Kept. `docs/protocol.md` already gave that gap 1.25 round trips, and allowed a crash to lose what its host has. The 500 ms of the checker and of `docs/checkers.md` contradicted it |
| `tests/simulation/fate_checker.cc` | 84005923: a frame is sent again after 0.11 s, and then waits 3.13 s for its stalled guest | Kept and narrowed. `docs/checkers.md` already excluded a guest's stall from the allowance. But the change gave the last hop a second allowance even without a stall, and now requires one. The seed had no test, and is now `simulation_resent_frame_awaits_stalled_guest` |

## Restored

All of these are in the Extended configuration.

| What was lost | Test | Result on three loaded cores |
|---|---|---|
| `DatagramStream` sets its neighbor entry, so no stream began with ARP | `datagrams_that_waited_for_arp_arrive_in_the_order_of_their_port`, on links with receive packet steering | The guest reordered 440 of 1,500 starts itself. Each arrived in the order of its port |
| The cutover test steers its links | `cutover_without_receive_packet_steering`, an expected failure in some runs | 1 of 5 runs reordered two datagrams, on Linux 7.3. With steering, none of 3 did |
| The test of a dead path under bulk TCP was removed, because it failed 4 of 12 runs | `fast_path_faults_dead_path_under_bulk_tcp`, unchanged, an expected failure in some runs | 1 of 8 runs failed |
| The scripted Proxmox waits until the move is armed | `proxmox_with_instant_migration` | 3 of 3 runs passed |
| `required_resend_2` was removed, because 3 of its 5,000 seeds failed | `simulation_required_resend_with_repair` | All 5,000 pass since b495ca99, which shifted the schedules. The causes of seeds 1043 and 1175 are not fixed, and 4606 needed the documented gap timeout |

The two tests that fail only in some runs cannot fail the suite. They reproduce their bugs, and guard nothing.

## Accepted

| Change | Why |
|---|---|
| `dev-oversize-fragmentable-on-bypass` waits for the bypass | The old test raced with a documented limit, which has its own expected failure. The wait fails if the bypass never begins. `docs/limits.md` now says that the limit covers a pair's first frames |
| `all_faults_resend` was split around seed 1043, and is whole again | Every seed runs, and `simulation_open_double_move_loss` searches for that bug |
| `miravel-adopted.toml` | It gains faults and churn, a `reboot` includes a `power_loss`, and its expectations are unchanged. More faults excuse more frames. It was read, not run |
| `k15-slow-path-drops-probes` checks its setup earlier | The workload and the verdict are unchanged |
| `test_order.py` also kills the device keeper | That keeps the closed socket which the test assumed, and a new test covers the open one |
| `punt_tracker_test`, `classifier_test`, `WideBroadcast` | They follow intended changes, and assert the new behavior as exactly |
| `policy_test` stops at 256 rules | The inventory already refused more |
| QEMU starts with `ctrl_guest_offloads=off` | `docs/qemu.md` requires it. The tests that use `QemuGuest` no longer cover QEMU's default |

The other changes add tests or assertions, remove the marks of fixed bugs, or rename.

After this review, the tests of test_path_selection.py on one uplink got `serialize_links`, as the review had advised. Their assertions are unchanged.
