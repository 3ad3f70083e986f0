# The simulation's last failures, and its model of the fast path

## Problem

At commit 71819d3a, 11 of the 50,000 seeds from 85000000 failed: five lost a frame, five delayed one, and one gave a false too-big signal. Two more were known.
The simulation had no classifier, although that carries most frames of an adopted host.

## A fence discarded frames that had arrived

In four seeds, a path with `loss_repair` died while frames waited behind a gap. Its fence discarded them, because the sender had promised to repeat them behind the missing ones.
The sender then lost power, or was cut off until its copies had expired.

| Option | Verdict |
|---|---|
| Deliver the held frames at the fence | The missing ones are lost, which [took only two faults](bugs/fence-abandons-other-gaps.md). That was the first design |
| Discard them only after a second exchange | The sender can fail just after that one too. Not built |
| Deliver them at a timeout, and recognize their repeats by hash | The hashes would have to survive a crash of the receiver. Not built |
| **Send the missing frames on another route, under their numbers** | Chosen |

That route may be VXLAN, which has no numbers, so the frames travel in control messages. Such segments [had been removed once](bugs/falling-mtu-loses-fragmentable.md). These are named by stream and number,
so two frames cannot be joined, and they are used only while a path is silent. The promise to repeat, and the gap timeout of ten round trips, are gone.
The price is that a gap on a dead path times out above a round trip of about 220 ms, by calculation.

The first version failed `PathThatDiesWithAnOpenGapLosesNoFrame` at a round trip of 160 ms, because the sender took the first request about a silent path for a repeat of the one before.
The first guess, that the route which had last answered was the dead one, was possible too but not the cause.

## Other causes

| Seeds | Cause | Change |
|---|---|---|
| 82007025, 85021227, 85041918 | A backlog stayed at its smallest window. The base round trip carried the name of the newest route, not of the one on which it was measured, so a longer route looked like a queue. A window under 16 frames also could not grow by a sixteenth | Each sample keeps its route, and the growth is rounded up |
| 85000685 | Replies that had waited for a paused worker counted as congestion, and a request was repeated only after 0.9 s | The pause is subtracted |
| 86014569 | A restarted sender's fence named a late frame of its predecessor, so it took some of its own for delivered. | A marker's report on such a frame sets the ring's base |
| 84005923 | The checker. A frame that a path had dropped for its size reached its host within the allowance of a signal, but a signal's clock does not stop for the receiving guest's stall | The last hop is judged as a frame's |
| 85021916 | The checker. A gap waits 1.25 round trips on a distant pair, as documented, but the rule knew only 500 ms | The rule has the documented timeout |

After the first three changes (the fence, the pace and the pause), 2 of the 25,000 seeds from 86000000 failed.

## The model of the classifier

`tests/simulation/classifier.cc` implements `SendOffload` and `ReceiveOffload`. It decides from the engine's tables which frames it may take, and does not run `KernelSender`, `KernelReceiver` or the BPF programs.
It does not model segmentation, lost or truncated records, or unmanaged hosts' own classifiers. Its first 2,000 seeds had nine failures.

| Seeds | Cause | Change |
|---|---|---|
| 1042, 546, 759 | After a handover or restart, the receipts claimed to be complete although the classifier had delivered frames before the first request. Those got false too-big events | The classifier's last delivery marks the receipts as incomplete |
| 960 | A frame that had overtaken others in a kernel was in an earlier report's count, so the search for its receipt began too late | It begins 256 frames earlier |
| 1075, 1488, 1689 | Two frames swapped in a kernel. The later one was counted but stayed in the ring, so the next report lacked a frame for good, and a switch waited 110 ms | Frames that are counted early are subtracted from the ring's base |

Five repeated frames in an earlier run were the model's fault: its hosts lacked `shares_kernel_port`. A first fix for the swap, which only credited late frames to an empty ring, changed nothing.

## Bursts, slow pairs and owner changes

A sweep of 292ff587 from seed 90000000 was stopped after about 27,000 seeds, with five failures. The others below come from the lists under "At b9944d6b", from later sweeps and from the promise check.

| Seeds | Cause | Change |
|---|---|---|
| 90002392 | A fence does not repeat a frame whose overtaken repair may have arrived. If that repair was too big, the frame got no signal either | Its receipt decides |
| 90003865, 87039341 | On a slow pair, the copies of the marker that had found a loss were still arriving, and each voided the fence request. The receiver compared their arrival with the request's cookie | For a lossy path it compares the sender's own times, as the sender already did |
| 90020133 | The only format took 2.2 s, and the wait before a fence was at most 2.15 s, so each repeat was fenced too | A path that is known to be slow gets its round trip, up to 4.1 s |
| 87014396 | A handover left out the copies for an unmanaged peer, so their path waited 2 s for its fence | They are passed on up to 1 MiB |
| 90009260, 91010692, and 649 with `--check-resend` | A frame that had waited behind a gap looked late, so the frames of that time counted as possibly overtaking. They were not sent again, and the fence waited 2 s | A repair request explains the lateness. The first version exempted only runs of numbered frames, and left 91010692, which has two networks |
| 90026471 | Not traced | It passes now, perhaps only because its schedule has shifted |

With `--fast-path --faults stage,restart-in-flight,delay`:

| Seeds | Cause | Change |
|---|---|---|
| 305, 2043, 2736, 3218 | The journal's guess, a restarted receiver, was wrong. The *sender* had restarted, so its first count included frames of its predecessor. That hid the excess which shows that a kernel has reordered a burst | The frames that the excess could be are ambiguous. A marker behind them settles them as delivered, and a fence gives up only those within 1 ms |
| 7356 | The same exception applied to the first report of a path that no predecessor had used | Only to inherited paths |
| 1379 | When a delay ends, a marker arrives in one burst with frames that are over 110 ms older, and overtakes them in the receiver's kernel | Only a marker that is sent 20 ms after an earlier one's reply settles them |
| 914 | A reordering without any loss made a fence give up 1 ms of frames | That takes a loss which no later count has made up for |
| 3913 | A clock that is 1% fast fenced a predecessor's frame after 109 ms | A drift margin |
| 4411 | Eight restarts in 2 s evicted the current stream from the receiver's four, and its frames were requested again | It keeps 32 |

Setting the ring's base from any report that names an unknown frame removed the first four failures too. It was reverted, because a frame that the underlay has altered is unknown as well, and a fence would then repeat all frames before it.
At 292ff587, 4 of the first 2,500 of these seeds failed. Now none of the seeds above does, but the 12,000 later ones that were run had one repeat, one loss, one reordering and two late frames.

Three bugs of moves came from the promise check. Each has a unit test that fails without its fix:

| Symptom | Cause |
|---|---|
| A moved VM's first frames are lost at a host that is being adopted or handed back | Its sender asks an unmanaged host for no grant, and that host still had the grant of an earlier move |
| An unmanaged host's direct frames overtake those through the old host | The old host's workers read their sockets before a pull only every 100 ms |
| Its broadcasts arrive twice if it is adopted while the move's hosts are partitioned | The copies were paired only for a host that was still unmanaged at the pull |

## Still open

Two of the 50,000 seeds from 94000000 fail, 94006945 and 94024690. Both are the paused receiver below, and fail at 292ff587 too. No frame is late in that sweep.
That was before the last rebase. At 3e345176, two of the 50,000 seeds from 95000000 fail: 95009891 is the paused receiver again, and 95014393 gives a false signal. Both pass at 292ff587, whose schedules differ.
The goal of no failure is not met.

| Test | Cause |
|---|---|
| `simulation_open_delay_87041832` | A backlog with large frames leaves at 30 to 60 frames a round trip on a path of 526 ms, and the path is measured again in between. Not fixed |
| `simulation_open_paused_receiver` | [A receiver is paused with an open gap, and then reboots](bugs/paused-receiver-dies-with-gap.md) |
| `simulation_open_false_signal` | A 1,205-byte packet gets a signal with an MTU of 1,193, 2.04 s after a change of one route's MTU. Not traced |
| `simulation_open_fast_path_repeat`, `simulation_open_fast_path_loss` | A count and one last frame cannot name the delivered frames when a kernel has reordered them just where the path turns slow. The sender either repeats one or gives up some. Seeds 23289 and 22154 are not traced, but this was the cause of those that were |
| `simulation_open_fast_path_reorder` | A sender restarts within 50 µs of a frame's admission, and its first marker overtakes that frame in its own kernel. It has no record of the frame, so the marker drains the path |
| `simulation_open_fast_path_mtu_dip` | The count says how many frames a brief fall of the MTU has dropped, but not which. An event for each candidate would be false for the delivered ones |

The repeat, the loss and the missing signal all need the classifier to keep a receipt for each frame. That costs the fast path a write for each frame, and was not built.

## At b9944d6b

At commit b9944d6b, four of the 50,000 seeds from 87000000 fail. No frame is lost or repeated in them, and no signal is wrong. The goal of no failure is not met.

| Seed | Overdue | Cause |
|---|---|---|
| 87047851 | 1.6 s | At a round trip of 240 ms, a repeated marker is still in flight when the fence is requested, and voids it. Each second request is refused too, probably because of replayed messages |
| 87039341 | 0.13 s | Fences are refused repeatedly on a slow pair. Not traced further |
| 87014396 | 0.29 s | The sender hands over while its receiver is down, and then waits 2 s with a fence, as for a path without copies. Why it lacks them is not traced |
| 87041832 | 0.33 s | A broadcast waits 3.5 s after its host's pause. Not traced |

Seed 1175 is 0.4 s late with `--require-resend --loss-repair 2` and without the faults that reboot a host. It was not traced.
With `--check-resend`, one of 5,000 seeds [loses a frame in two moves](bugs/double-move-drops-fenced-frames.md).

Four seeds pass now only because their schedules have shifted:

- 85001740: the only port that carried a frame was apparently in quarantine, and the frame got a too-big signal. Waiting for the quarantine would make it late instead.
- 85013437: a frame was sent again on an untested port that was as slow as the first, and was fenced twice.
- 85031150 and 86007723: a late frame beside a dead route and a one-way filter, and on a pair whose ports were nearly all slow. Not traced to the end.

With `--fast-path --exclude-faults mtu,mtu-dip`, three of the seeds up to 4,000 failed shortly before that commit, and these two still do:

| Seed | Failure | Cause |
|---|---|---|
| 1031 | A frame arrives twice | Its path took 3 s, and the receiver restarted before the fence, so the count was unknown. Probably the frame had overtaken the reported one in a kernel. Giving up the first millisecond behind every such report would lose frames in ordinary restarts |
| 1518 | A too-big event for a delivered frame | The path's delay rose by 180 ms, probably between the frame and a marker that had overtaken it in the sender's kernel |

Those seeds, 1043 and 87047851 shifted at commit b495ca99, so the expected failures now search for their violation. With `--fast-path --faults stage,restart-in-flight,delay`,
three of the first 1,400 seeds then failed: 305 repeats a frame, 914 loses one, and 1379 gives a false event. They are not traced.
With `--check-resend --faults mtu-dip,move,finalize,stage,partition`, seed 649 loses a frame outside a move, which is not traced either.

The classifier has since got [receipts](bugs/fast-path-mtu-dip-gets-no-signal.md), which end most failures of `simulation_open_fast_path_mtu_dip`.
