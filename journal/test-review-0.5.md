# Review of the tests that changed since release 0.4.0

This is the reading of a model that wrote none of the changes. Its verdicts are model-labelled.
It covers `git diff --diff-filter=MDR 90cc6a2 67a0d07f -- tests scenarios model lab`.

The verdicts are: **same**, **stricter**, **looser**, **restored** (it was looser, and this review added the missing part), and **justified** (its subject no longer exists).
The runs had 3 CPUs on a machine with a load of 50 to 75. A row without numbers was only read.

## Tests that gained `loss_repair`

Apart from the setting and the match for a repair (Geneve's C bit), no limit, workload or verdict of these scripts changed.
To see what the setting hides, the review ran most of them without it.

| Test | Verdict | Reason |
|---|---|---|
| `core/restart-after-detour-repeats-frames` | Restored; **hid a regression** | Without the setting, every run repeated 6 to 32 frames, also with a handover. `-without-repair` guards the default. With the fix in 31cf8650, 3 of 3 runs repeated nothing. They lost 154 to 199 frames, which the script does not judge, and which the setting prevents |
| `scenarios/lossy-switch-overflows-hold` | Restored; **fails** | With the setting, it failed 3 of 3 runs, the last at 9de099d6: about 75,000 frames lost inside the sender, over 1,000 late signals, delays of 8 s. Those runs were also void, because the ring was full. Release 0.4.0 passed 2 of 2 on the same CPUs. Without the setting it failed 2 of 2 at b1734d1a and passed 3 of 3 at 9de099d6. That form is now `lossy-switch-without-repair` |
| `core/k14-xdp-overflow-drops-other-tenant` | Restored; **can fail** | Repairs hide what the ring drops, and its `.xfail` is deleted. Without the setting, the quiet tenant lost 5 of 14,930 frames at 3ef74a9a and none at b1734d1a, in one run each. `-without-repair` has no `.xfail`, because the loss is intermittent |
| `core/refused-fence-repeats-frames`, `segments-stall-falling-mtu`, `brief-outage-exceeds-window` | Restored | They pass without the setting, and now run both ways |
| `core/receiver-link-flap-loses-frames` | Looser by design; control restored | By default it loses 305 frames, because the router's ARP queue delivers later ones first. Without that queue it loses none, which is now `link-outage-loses-frames-without-repair` |
| `record/quick-restart-loses-downtime-frames` | Looser | By default, 7 of 8 restarts lost 27 to 55 frames. Release 0.4.0 lost none. It also moved from VXLAN to Geneve |
| `record/k27-brief-outage-loss`, `long-round-trip-outage-loss`, `distant-sender-outage-loss`; `core/distant-outage-exceeds-window`, `fence-abandons-other-gaps` | Looser by design | Mid-stream drops. By default they lose 77, 1,597, 48, 12,305 and 327 frames. The outage of 1 s in k27's control loses none, but now runs only with the setting |
| `core/paused-receiver-skips-filled-gap`, `repeated-requests-exhaust-budget`, `second-drop-request-ignored`, `segments-multiply-random-loss` | Same | They test the repair itself |
| `core/late-original-passes-after-wrap`, and three unit tests with the count 8,191 | Looser, covered | Numbers no longer wrap there. `NumbersWrapInsideAGap` tests the real wrap |
| `core/spliced-segments-cross-networks` | Justified, but has no trigger | No segment exists, so it equals its control |
| `adoption/twice-dropped-frame-lost`, `adopted-receiver-outage-loss`, `underlay-duplicate-reaches-guest` | Same | Expected failures before and after. The last one's control is stricter |
| `RetransmissionTest`, `ContractingReceiverTest` | Restored in part | All had lost the default, and the former VXLAN too. Eight tests pass in both formats by default, and are now `AnyNetworkTest`. The two of `ContractingReceiverTest` run both ways |
| `RetransmissionTest.FramesThatAStartCheckReadsAreSentAgain`, `LightSenderLosesNothingWhileTheUplinkOverflows` | Looser | They fail by default, although the receiving host itself discards those frames, not the underlay |
| `SegmentsOfTwoPacketsAreNotCombined`, `RefusalOfAnOutdatedRequestKeepsTheGap` | Justified; same | Segments and digests are gone |
| `KernelReceiverTest` (two tests) | Same; stricter | The gap is in Geneve while VXLAN closes. No packet may have a reserved bit |
| `MtuFallTest.FrameThatThePathAlwaysDrops...`, `Size.ALaneDoesNotTry...` | Same | They count repairs. `Quarantine.AFrameThatEveryPathDropsIsRepeatedOnce` covers the default |
| `PartitionTest`, `Paths`, `Lease`; scenario `dead-paths` | Same | They still test outages from 200 ms, dead paths and fences by default |
| Scenarios `underlay-faults`, `random-faults`; `promise_check` | Same | Half of the networks keep the default. The judge has no new excuse. Not run |
| tshark | Stricter | Exact flags, and no reserved bit in any packet |

## Checkers and the simulation

| Test | Verdict | Reason |
|---|---|---|
| Simulation: `find_drop_cause` | **Looser** | `--check-resend` now excuses every drop in VXLAN or without `loss_repair`, also if no later frame of the path arrived. No seed requires that a default network sends again what a partition or a dead path took. Unit tests and `promise_check` still do |
| Simulation: `slow_path_fence`, `stale_congestion`, `pause_beside_slow_peer`, `numbers_after_worker_change`, `fence_after_reboot`, `gap_after_expired_copies`, `replayed_reply_after_handover` | **Looser** | Each had the seed that found its bug, and now has 100 other seeds. Nothing shows that those reach the bug. The old seeds pass, but their schedules have shifted, so they were not restored |
| `simulation_open_late_signal`, `open_timeout_between_partitions`, `open_adoption_delay` | **Missing** | The bugs are not fixed, and their seeds now pass. `adoption_beside_filter` does not reach the third |
| `simulation_open_paused_receiver`, `open_signal_after_worker_change`, `open_closed_format` | Same | Each has a unit test in its place |
| `simulation_open_stacked_faults`, `open_late_beside_filter` | Stricter | They must pass now |
| `simulation_open_outage_loss` | **Looser**; restored later | The review first called it stricter, which was wrong. `--require-resend` had been removed, so the excuses for a receiver's reboot and a gap's timeout always applied, and the replacement ran 300 seeds instead of up to 5,000. The option is back: `simulation_outage_loss_at_reboot` is the old test with only reboots and partitions, and `simulation_required_resend` must pass without reboots. The `Extended` tests `all_faults_resend` and `all_faults_resend_by_default` run 5,000 seeds with and without `loss_repair`. The former has found [an open bug](bugs/double-move-drops-fenced-frames.md). `required_resend_by_default` runs 5,000 without it. With it, seed 4606 needs the documented timeout of a gap, so that combination is no promise |
| `simulation_without_arrival-order`, `without_lease-from-request` | Same | They also disable `late-frames`, which alone prevents the mismatch |
| Simulation: fence triggers, size checker | Stricter; same | The triggers waited for a message that was never sent. The 12 bytes count only with the setting |
| lab/rule: `may_wait_behind_gap`; `ReceiversLaterCrash...` | Stricter | An excuse for every frame now needs a number and a preceding fault |
| lab/check: reserved bits, with two tests of tests/check | Stricter | Allowed only between hosts of 0.4.0 |
| lab/check: tags of a relayed frame | Same | It answered 6,295 findings, but with another exact expectation (no tags), and only for a VM that may be on an unmanaged host |
| lab/check: MTU model; lab/fabric, lab/traffic | Same | The setting's plumbing, and the removal of message types 4 and 5 |
| lab/runner: stock hosts | Looser | All now run the agent, with `--force`. Only `move-beside-host-without-agent` keeps the single `sync` |
| model/ | Same | One sentence of a README |
| tests/regression/run, its CMakeLists.txt | Stricter | A crashed script is no expected failure, and controls run |

## Replaced or reversed tests

| Test | Verdict | Reason |
|---|---|---|
| `DirectCopyThatFollowsTheRelayedOneIsDiscarded` | **Reversed** | A single flooded frame during a relay now arrives twice; 0.4.0 delivered it once. In exchange, the second of two identical frames is no longer lost. The inputs cannot be told apart |
| `killed-commands-without-daemon` | Looser | It resumes `overlayd` before it judges. The frames wait for the whole pause; they are not delivered during it |
| `killed-commands-lose-held-frames` | Stricter | Order, and `hand-back` too. Its control kills nothing |
| `veth-lan-port-gets-no-slaac` | Looser | It passes only with the new alias. An undeclared port behaves as before, so this remains a limit |
| `gate-needs-enabling` | Same | The same verdict, with the real unit and `systemctl` |
| `crash-closes-connection` | Same | `crash-leaves-request-unanswered` requires a reply to each request, and then the connection's end |
| `restored-disk-forwards-after-objection` | Stricter | Every frame counts. It no longer proves that the restored host had frames to send |
| `unmeasured-path-hold` | Same for a busy peer | It has traffic now, because an idle peer needs no drain |
| `OwnerChangeTest`: `NewOwnerThatHasExited...`, `FailedFlush...`, `OwnerThatCannotFlush...` | Looser | Deleted. A command test covers the failed flush. None was found for the death of `overlayd`, the only holder, during an owner change |
| `OwnerChangeTest`: shaper and offload tests | Same in one direction | They run as a hand-back only |
| `OwnerChangeTest`: `ChildKilled...`, `Abandoned...`, `PeerThatAnswers...`, `HoldForAnUnmeasuredPath...` | Justified | Their mechanisms are gone, and the new ones have tests |
| adopt: `test_commands.py`, `unmanaged_host_test.cc` | Same | New injection points and entries. The firewall test requires success in place of a refusal |
| `unmanaged_peer_test.cc`, other tests | Same or stricter | The controller's steps replace the timer; broadcasts and restarts are added |
| `path_test.cc`; `lease_test.cc` (two tests) | Same | Exact values follow the spare port, the first window and the delivery of late frames |
| control: snapshots, restores, recovery; `test_reboot.py` | Stricter | Cases that were allowed must now be refused. Exports are compared without their marker line |
| control: mocks, contract, inventory; `address-change-cuts-off-adopted-host` | Same | They no longer act as an old release, or drop the marker on purpose |
| `aliases_test.cc`, `test_port_identity.py`, `host_state_test.cc`, `record_file_test.cc`, `event_stream_test.cc`, drain and move tests | Same | Fixtures and signatures |
| `test_handover.py` | Same | The ordinals follow the netlink requests, one for each worker. The assertions are unchanged |
| io: `load_test.cc`, `vhost_port_test.cc`, `tap_port_test.cc`, `udp_uplink_test.cc` | Same | The bound follows the longest valid chain, 256 descriptors. Each frame's content is still checked |
| `stale-port-filter`, `kernel-state-changes` | Same | They read one table, because the mirror would always match |
| Scenario `mixed-releases` | Stricter | Broadcasts run from the start |
| `k18-previous-release-sender-tags`, `gateway-source-table-drops-new-addresses`, `held-gateway-frames-overtaken`, `macvlan-above-bridge-cut-off`, `upgraded-moved-tap-restart`, `snapshot-of-previous-release-unnoticed` | Justified | They start from 0.4.0, which may lack their trigger |
| 24 deleted scripts, scenario `move-previous-release`, and the unit tests of format fences, legacy witnesses, alias suspension, old relays and old classifiers | Justified | They needed 0.2.0 or 0.3.0 |
| `OnlyContentInAnotherInodeCountsAsRestored` | Justified | Every reboot is now treated as a restore |
| Tests that only gained cases | Stricter | No existing assertion changed |

## Copies of the findings' scripts

The five underlay scripts have the same syntax trees as their originals, except for docstrings and one local variable. Their harness gained two systems.
The seven adoption scripts differ in their imports at most, the platform scripts in a shared preamble, and the two scenarios not at all.
The switch's `repeated_packets` still counts the reserved bit of 0.4.0, so it is 0 for this release. No verdict reads it.

## isolation.txt

Added, after each passed: `ipsec-policy-misses-geneve` (clear text past a policy), `saved-ruleset-fails-at-boot` (the host's firewall does not load),
and `late-etcd-write` (a rule is confirmed but not enforced).
