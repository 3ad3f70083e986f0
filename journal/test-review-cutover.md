# Review of the tests that changed after 292ff587

The reviewer wrote none of the changes. For each, it asked whether the test is as strict as before, and whether a new excuse follows from the manual.

## The promise check

| [Change](promise-check.md#changes-to-the-check-after-it-had-failed) | Verdict |
|---|---|
| A bridge may flood a unicast frame to another guest | Follows from P2. It also happens on adopted hosts: 1,650 copies in seed 7005. **Narrowed:** the copy's content was not checked |
| A partition under 0.6 s | Kept. `limits.md` had it before, and allows more than the judge does |
| A signal for a delivered frame as the MTU falls | Kept. `transport.md` says that the fast path has no receipts |
| An owner change that meets a partition | **Narrowed.** It excused delay until the command or the wave ended, which took up to 54 s. The manual's hold and pacing take 6 s. It now ends 8 s after the fault |
| The new port of an unordered move repeats frames | **No page said so.** `moves.md` does now. **Narrowed** from any number of unchecked copies of any frame to one intact copy of a broadcast. Ten records had nothing else |
| A router's MTU toward an unmanaged host | Kept. It needs that exact MTU and a sender with an Ethernet uplink |
| A pause begins once the process has stopped | **Narrowed.** The logged pause still began at the signal, so a wait for the RTNL lock counted as an outage |
| An interrupted stage command; a failed handover | As strict. The handover still fails the run |
| A guest's stop has the recorder's time | As strict. It replaced an allowance of 20 ms |
| Not on that list: any outage prolonged an unordered move's loss | **Narrowed** to outages of the frame's way, an agent or the control plane. P7 allows no other host's outage |

Seven new planted cases fail with the earlier judge. The limits on delay and on moves find more in saved records. The added losses that were looked at belong to finding L.

| Seed | Lost, before and after | Late, before and after |
|---|---|---|
| 16 | 0, 381 | 3, 3 |
| 18 | 0, 0 | 1,638, 1,638 |
| 7001 | 9, 303 | 4, 4 |
| 7002 | 0, 3,964 | 103, 278 |
| 7004 | 1,440, 1,574 | 614, 614 |
| 7006 | 88, 88 | 1,747, 2,464 |

In seed 7002 a moved VM lost frames for 14 s after its arrival, which another host's crash had excused.

Still weak: a signal's MTU is not judged while its sender may be unmanaged, which includes its whole take-over. One of 9,010 such signals had an MTU that the frame fitted.

## The harness

| Change | Verdict |
|---|---|
| `test_paused_old_process_never_serves_again` | Stricter: it asserts where the process stops. 10 of 10 runs passed |
| Exit statuses of `harness/script.py` | Stricter. Only a returned 0 or 1 is a verdict, so a crash can no longer pass as an expected failure |
| 570 ported files | The counts of their numbers, comparisons, assertions and branches were compared. They differ in 25 files, mostly by a default timeout that became explicit. The ten of those that were read are as strict |
| Renamed devices and addresses | No old name remains, so no filter has silently stopped matching |
| Receive buffers of 64 MiB in `control` and `operator` | The guests' sockets drop less. The product's queues are unchanged |

### Two scripts that failed after the port

**`adoption/ipsec-policy-misses-geneve` was wrong before the port too.** Its first frames wait for the fallback to VXLAN, and it counted them after 0.25 s, which nothing promises.
It failed 3 of 3 runs with three guests on four CPUs. Under less load the old harness passed 2 of 2. The window and the pacing are the same in both.
It now waits up to 10 s, and requires each frame exactly once. They arrived after 0.21 to 0.86 s in 8 of 8 runs.

The first replacement also required their order, and failed 1 of 4 runs. That assertion was removed, and a later run was reordered too. The underlay's veth pairs have a queue per CPU:
in that guest, 4 of 40 bursts were reordered, and 0 of 40 once RPS had steered them to one CPU.

**`core/fence-abandons-other-gaps`** has the same rates, rules and timeouts. Side by side under load, each harness passed 12 of 12 runs, with longest delays of 0.70 to 0.83 s.
Its one loss of 34 frames, at a load average of over 60, was not traced. CI does not run it.

`adoption/bridge-conntrack-leaks-tenant-fragments` once reached QEMU's timeout of 330 s in CI, with three CPUs busy. The console was discarded, and is now printed.
It then passed 4 of 4 runs in about 90 s. The cause is unknown.

## The lab

| Change | Verdict |
|---|---|
| 3fbc70b1, the whole TAP backlog | No checker changed. One busy host can now delay the others of its fabric thread for longer, and the measured lateness widens the room for scheduling |
| 805dbd14, shards and threads | As strict. The record and the frame rate are the same |
| 712222ab, no removal on a large network | **A smaller workload, chosen after a void run.** `scenarios.md` now states it |

In `miravel-adopted.toml`, that is the network that spans the fleet, with 400 of the 14,000 VMs. Until the last host is adopted, none of them is removed, and so none is added again.
The run no longer covers a removal or an addition that must reach every host of a mixed fleet, nor kernel hosts that flood a removed VM's frames to 399 others during take-overs.
`adopted-cloud.toml` still has such removals, with five hosts. The change was not reverted, because the fabric cannot carry that flood.

## The simulation

| Change | Verdict |
|---|---|
| The stalled guest in `fate_checker.cc` | Kept. The frame must reach its last host within the signal's limit, the guest must stall after that, and the last hop has a frame's limit. Seed 84005923 fails without it |
| Two `open_delay_*` seeds must pass | Stricter |
| `open_double_move_loss` renamed | The same arguments. It accepts any loss in a move, so only the new unit test guards the fix |
| `open_fast_path_repeat` and `_loss` start at other seeds | Both seeds, and the four pinned ones beside them, fail as named |
| `open_fast_path_event` removed | Seed 1379 must pass instead. No test requires that the rest of its 20,000 seeds have no false event, and this review did not run them |
| `host.cc` runs `StartSequence` | No checker or limit changed |

## Other tests

| Change | Verdict |
|---|---|
| `RuleEditTest`, an added VM's old host | The old expectation was the leak. **Restored:** a repeated addition must keep that host |
| `test_new_vm_with_the_addresses_…` no longer pauses the agent | It asserts more, but **its workload changed after 3 of 38 runs had failed**. [That bug](bugs/paused-agent-reports-no-port.md) has no test. With the pause it would be flaky |
| The silent guest, join tokens, the reused ifindex, the end of an audit | Stricter |
| `test_tap_port_gets_valid_checksums_…` | It covers more traffic. Since ea91e420 an adopted sender must not use the fast path there, so it no longer tests fast-path checksums over veth |
| `AHostCannotSendAsAnotherHostsVm` advances 3 s | As strict. Both frames are still dropped and counted, after the documented hold of 2 s |
