# Review of the tests that changed with the fast path

The review covers every file in `tests/` and `lab/check` that existed at 95fade1d and was changed or deleted afterwards. `lab/rule` did not change.
Its question was whether each test is as strict as before, and whether a checker gained an excuse.

## Looser without need, and now strict again

| File | What had become looser | Change |
|---|---|---|
| `lab/check/wire_recorder.cc` | Kernel VXLAN's delivered packets shared the source port 0, and the MTU model took that port for a path with the nominal MTU. After an MTU fall, a signal with the old MTU therefore passed. The guard for reduced MTUs does not help, because the thread that delivers a packet need not be the one that routed it | Only fleets of over 100 endpoints merge the ports. `SignalWithTheMtuFromBeforeAFallIsFalseOnEverySourcePort` failed before |
| `lab/check/evidence.cc` | No frame ended the outage of a host that was ever on kernel VXLAN. No unit test covered `shorten_outages` | Non-IP, broadcast and multicast frames end it again, since only `overlayd` sends them. The `LateLiveRecord` tests cover both kinds of host |
| `adopt/test_commands.py` | The failed take-over became a refusal (exit status 3). No test covered the cleanup after a failed system call (status 1) | The test has both. It injects the error into the ICMP socket of the last check |
| `regression/adoption/dev-oversize-fragmentable` | The expected failure got a bridge filter. The original scenario passes on the bypass (3 of 3 answers), and had no test left | `dev-oversize-fragmentable-on-bypass` runs the original scenario |
| `simulation_without_removal-release` | It draws from two more faults, and no test ran that list with the safeguard, so another bug could satisfy it | `simulation_with_removal-release` (Extended) runs the same 5,000 seeds with the safeguard |
| `control/mock_fleet.cc` | A removed network took its VMs with it in every update, which would hide a missing removal from `test_scale.py` | As in `overlayd`, only a resumption does that |

The first attempt at the wire record was to correct the MTU model, which would ignore port 0 after a fall. The new test still failed, which showed that the merged track goes on after the fall.

## What remains looser

| File | What | Why |
|---|---|---|
| `lab/check/wire_recorder.cc` | Above 100 endpoints, the excuse above remains for frames that kernel VXLAN sends | 400 hosts would leave 20 million tracks |
| `lab/check/evidence.cc` | IP unicast does not end an adopted host's outage. Without other frames, it lasts until `overlayd` reports that it is ready | The kernel sends those frames while `overlayd` is down. The lab's power loss also leaves the classifier running |
| `adopt/test_bridges.py` | With default settings, the TCP window is 128K instead of 256K. The run with 256K now needs a capture, which selects the slow path | The test's comment says that 256K overflows the veth ring at the kernel's speed. The review did not measure that |
| `adopt/unmanaged_host_test.cc` | `import` skips a silent port instead of failing, and the test does not check the warning. `tos 0x28`, `ttl 8` and `proxy` are no longer refused | Both are intended. New tests cover the accepted settings |
| `control/update_queue_test.cc` | Nothing asserts a bound on the keys that the controller keeps | The queue has no keys. The encoder's test runs with a journal of 3 entries, but does not require that it overflows |
| Simulations with one fixed seed | A change of timing can remove a seed's scenario unnoticed. Of the six `fence_keeps_held_frames` seeds, only 80000608 is known to fail without the fix. The witnesses of `removal-release` moved from 229 to 295 and 1118, and then to 3204 | Only the safeguard tests prove that they can fail. The older fixed seeds were not checked against their bugs again |
| `regression/adoption/two-moved-ports-pass-flood` | It is no longer an expected failure, but passes by a race that the device keeper wins | `two-moved-ports-without-keeper` keeps the expected failure |

## As strict as before, or stricter

| File | Change |
|---|---|
| `simulation/{fate_checker,delivery_checker}.cc`, `frame_record.h`, `main.cc`, `underlay.cc` | Stricter. `--check-resend` excused every drop without `loss_repair`, and now only an overtaken one |
| `simulation/CMakeLists.txt`, the rest | An expected failure must now pass. No other count, seed or fault list changed |
| `control/table_encoder_test.cc` | Stricter: the same assertions, and also host records, lagging hosts and resumption |
| `control/test_dashboard.py` | Three assertions wait for the same condition, because the controller now answers the search |
| `control/{mock_host.py,large_fleet.py,change_load.cc}` | New options. Their defaults are the old behavior |
| `regression/adoption/take-over-checks-reorder-frames.py` | `tos inherit` instead of `ttl` provokes the refusal, in the same check |
| `regression/adoption/moved-ports-pass-flood-on-debian.py` | Stricter: the keeper is paused |
| `regression/adoption/debian_kernel.py` | Moved to the harness, with the same timeout |
| `regression/extended.txt` | `outer-fragments-lost` now runs by default. The added entry is a new script |
| Eight other deleted `.xfail` files | Stricter: their unchanged scripts must now pass |
| `datapath/list_index_test.cc` | Deleted with `ListIndex` |
| `daemon/test_install.py` | Expects the sixth unit |
| `io/{offload_test.cc,offload_fuzzer.cc,tcp_packet.h}`, `adopt/owner_change_test.cc` | New names only |
| `adopt/run-libvirtd`, `interop/lab_tests.cmake`, `datapath/test_fleet.*`, the other `CMakeLists.txt` files | New options and tests. None was removed |
| `control/{rollout_test.cc,test_inventory.py}`, `daemon/{host_state,reachability_check,state_file}_test.cc`, `protocol/owner_drain_test.cc` | Only added lines |

Tests that were written for the fast path are outside the review. One of them changed in a way that matters: `fast_path/test_path_selection.py` now waits up to 10 s
for a sample in which every frame takes the bypass, where it required that of the first sample.
