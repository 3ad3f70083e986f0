# Fences that the sender does not know

## Problem

A million seeds at 36c0dad had 89 that lost, duplicated or reordered a frame outside a move. A script
printed, for each, the frame's last location, the drop counter that followed and the faults around it.

| Class | Seeds | Examples |
|---|---|---|
| A held frame timed out, or its host crashed after it was overdue. These are slow recoveries | about 35 | 694079, 212879, 419429 |
| A frame without a lease met a fence | about 24 | 13307, 35719, 44556 |
| A too-big signal for a stalled guest died with its host, which the checker did not see | about 9 | 77619, 447433 |
| A take-over lifted a fence while its path held frames | 6 | 39695, 274033, 632873 |
| A handover closed a socket that held a packet over 3 s old, against the assumptions | 4 | 181690, 247813 |
| An epoch fence hit paths of the running epoch | 4 | 16208, 325055, 812953, 888728 |
| A resent or held broadcast met a move | 3 | 18854, 691434, 799085 |
| One each | 4 | 971317, 188902, 260906, 762691 |

Most have one cause. A fence is state at the receiver, a frame says nothing about it, and only the
worker that had asked for a fence respected it, and only while it used leases.

## Unmanaged peers

A host that the tables call unmanaged can still be forwarded by `overlayd`: between the mark and the
kernel's turn, and between a take-over and the mark's removal.

| Option | Verdict |
|---|---|
| An unmanaged host ignores fences, as its kernel would | Duplicates what was already sent again. Not built |
| A generation in each frame | VXLAN has no field, and Linux drops packets with reserved bits |
| A marker ahead of the first unleased frame lifts the fence | It needs no round trip, but a filter drops the marker and later passes the frames. Without a cookie it also cannot be ordered against a fence. Not built |
| Fences expire with their lease | Order between running hosts would rest on a timeout. Not built |
| **Keep using leases until the peer reports no fence** | Chosen: `UnleasedGate`. It costs nothing if the last reply listed none, and `hand-back` now waits for it |

The gate gives up on a silent peer. If that returns with its fences and its old tables, it notifies the
sender of the first discarded frame, and the sender resumes its leases and repeats the frames.

A fence cannot say what the kernel has delivered, so such frames cannot be repeated. A path that may
hold them gets 2 s to answer before it is fenced, unless its whole port is filtered (260398 and 292593
at 9005020).

My first gate reordered 6 of 10,000 seeds with restart faults. While it was closed, lanes moved to the
shared port and stayed there, and the next boot used other ports. Lanes toward an unmanaged host now
always prefer their own.

## When a hand-back ends a fence

An unmanaged host ended its fences after 2 s, although the promises cover a frame until its lease ends, up to
3 s. With a fenced path of 2.8 s, 43 of 710 frames arrived twice after a hand-back. So did 43 of 720 between two
managed hosts, after a hand-back that was undone within 10 ms (`tests/datapath/hand_back_test.cc`).

| Option | Verdict |
|---|---|
| Only a marker ends a fence | One dead path would block the hand-back for ever, and the kernel cannot honor a fence. Not built |
| Restore the fences at the next take-over | A path that has recovered carries unleased frames by then, which would be lost without any fault. Not built |
| **Wait out the lease, as for a format that closes** | Chosen. A hand-back just after a fence takes up to 1 s longer |

My first version counted the lease from the fence. A request that was 1.9 s late then set a fence that outlasted its
sender's wait for a silent peer, and unleased frames were lost. The lease now counts from the request's cookie.

A frame that outlives its lease and a hand-back can still be repeated. Between hosts that stay managed, no fence expires.

## A missed hand-back

In seed 2481414 at e8e2b7d, a host was marked unmanaged while it was down, and returned with its old tables and
an epoch fence. That discarded an unleased frame, whose sender crashed 17 ms later, before it had repeated the frame.
The receiver cannot tell such a frame from a very late fenced one.

| Option | Verdict |
|---|---|
| Old fences expire at a restart | Order would rest on a timeout, and a partition hides a hand-back too. Not built |
| Unleased frames get source ports of their own | It is exact, but adds 16 paths that each adoption must drain. Not built |
| A starting host asks its fences' senders before it is live | A silent peer would delay the start. Not built |
| **Hold what arrives after the expiry, and ask the sender** | Chosen: `FencedFrames` |

A lease request says whether its sender takes the receiver for unmanaged. If so, the expired fences end and the held
frames are delivered. Otherwise they are discarded. The request needs a fresh cookie, which the receiver's notice supplies,
because a replay from an earlier hand-back would end a fence between managed hosts.

A held frame is still lost if its sender crashes and stays away for 6 s, or returns with other tables, and the receiver's tables
stay old. The same goes for a crash just after a discard, which a replayed request or over 1 MiB of held frames causes.

A paused host's backlog can hold frames from both sides of the expiry, and has no arrival times. All are discarded,
and the sender repeats the unleased ones.

## A fence that a reboot forgot

In seed 6806232 at 789ffab, a sender rebooted 2.0 s after its epoch fence at an unmanaged host, which was down. The gate opened after
200 ms. The receiver returned 0.1 s before the fence's expiry and discarded a frame. Its kernel may have delivered earlier ones, so
its reply hid the path's last frame, and nothing was repeated.

My first guess was a fence that had expired before the start. That was wrong for this seed, but unit tests lost a frame there too, and in the
backlog of a paused host. All three have one cause: a host that shares its port with the kernel could not say what it had discarded.

| Option | Verdict |
|---|---|
| The gate waits for a silent peer until 4.1 s after a boot | It also delays frames to every plain kernel host, and leaves the other two cases. Not built |
| A port-unreachable shortens that wait | A host whose `overlayd` is down sends one too. Not built |
| Fence requests are saved to disk | It adds a disk write to the 200 ms in which a dead path is left. Not built |
| **The reply names the first discarded frame** | Chosen. The path is FIFO, so the sender repeats from that frame on |

A fence request can overtake the frames. The reply therefore leaves a path out until a frame or a marker has come through it, or its frames are 2 s old.
A discard also keeps the fence for 1 s if the sender has restarted since, so that the request still finds it. Without each of these three parts,
and without the handover of the fingerprint, a test in `hand_back_test.cc` fails.

Two cases remain, both by reasoning, and neither was seen in a sweep. The frames are lost if the sender crashes, or hears no reply until the fence has expired.
They are duplicated if the kernel gets the port between a discard and the reply.

## Fence requests to a kernel

In one run of `random-adoption.toml`, a sender that had missed a hand-back held all frames for that peer for over 4.8 s. A shortened timeline did not
repeat it in 20 runs, nor did 342 trials of two engines. With a fence shortly before the hand-back, 80 of 200 trials stalled for 5.1 to 5.4 s.

The recent request kept the sender on leases, and the kernel answered no marker. The sender therefore asked for new fences, which were refused for 2 s and then lasted 3 s.
It now asks for none on a VXLAN path while the peer calls itself unmanaged and answers only on its Geneve port. Without an earlier fence, the same
replies already end the leases. The 200 trials then waited at most 1.2 s, for the earlier fence alone.

The lab's stall began when the sender rejoined, 0.8 s after the owner change, and the trials' at the owner change. So this may not be that run's cause.

## Epochs

| Seeds | Cause | Fix |
|---|---|---|
| 16208, 888728 | One worker had settled the epoch. The receiver then lost its record, and another worker's fence hit the first one's paths | A worker reads the record again before each request |
| 35719, 44556 | The same, with the first worker sending without a lease | That worker settles the epoch for all |
| 325055 | A refused lease said "no earlier epoch" without recording it, and a delayed request then fenced | Every answer is recorded |
| 812953 | A request of an ended epoch arrived 2.4 s late | Its cookie must be later than the last epoch's acceptance |
| 315719 at 9005020 | The worker count changed, the receiver rebooted, and after 2 s the sender no longer asked for a fence | Only the sender's own reboot limits that |

## The rest

| Seed | Cause | Fix |
|---|---|---|
| 971317 | A replayed reply listed a lifted fence, and the sender's request for its last frame set a new one | That request only queries |
| 188902 | The path's last frame came from the previous process, so no copy matched it | For 6 s after a start, a fingerprint without a copy precedes all copies. Always assuming so would duplicate frames after one that the underlay altered |
| 260906 | A host crashed after unleased frames, and its successor confirmed `committed` at once | Unleased sending is in the runtime record |
| 762691 | A rebooted sender used another port toward an unmanaged host's `overlayd` | The gate is closed for the first seconds of a boot, so the epoch is fenced |
| 578551, 732889 at 60ed3ed | A format closed while a removed worker's fenced frames were in flight. Only the releasing worker's fences were waited for | The record is read for all workers of the peer |
| 739550 at 60ed3ed | A rebooted sender left a port without a drain, just after its stock peer was adopted | Lanes toward a stock host count as used until the start |
| 862019 at 60ed3ed | A handover kept a lease that was older than another worker's epoch fence | Lanes that begin anew get a new lease |
| 404430 at d6e981e | A paused sender had missed an adoption, and learned by message that a VM had moved to that host. It sent that VM's copies of broadcasts as plain ones, so the host's other VMs got them twice | A move's new host counts as managed. Directing only those copies ended the duplicates, but lost later ones |
| 180530 at d6e981e | A fenced frame waited in its sender for an equally slow path, and the sender crashed before it was due | The rule now sees that crash. Not fencing in favor of an equally slow path gave 7% more fences and a late frame in 2,500 seeds, and was dropped |

## Still open

At 50ebeae, 3 of 606,000 seeds lose, duplicate or reorder a frame, each beside a move: 230278, 468714 and
581060. In the last, a sender was paused while its stock peer was adopted and a VM moved away from it.
It then sent without a lease, so nothing held its frames until it knew of the move.
