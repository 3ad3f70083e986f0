# Losses at the start of a partition

Findings D and M of [the promise check](promise-check.md). To trace D, a copy of the check partitioned five adopted and three vhost-user hosts
every 2.7 s, and `overlayd` logged each frame that it gave up.

| Cause | Loss | Fix | Test |
|---|---|---|---|
| D: a path's last frame before the pause had `loss_repair`. Its repair became the path's last frame, so all earlier ones counted as overtaken | Every other network's frames on that path | Such a repair has the role `kOvertakenRepair` while the path has an unacknowledged copy of another network | `RepairsAfterAPartitionCostAnotherNetworkNoFrame` |
| D: the count showed a reordering just before the partition. Any frame up to the last delivery may then have arrived, and that time had a drift margin of 1/32 of the partition | About 50 ms. All frames if a marker's reply came first | The time counts from a lease reply before the partition. Marker replies carry the idle time | `ReorderingJustBeforeItCostsNoLaterFrame` |
| Found by reading: a frame from before `loss_repair` was enabled was sent again behind a later frame's repair | A reordering | The network's setting decides, and not only the frame's | `FrameFromBeforeLossRepairWasEnabledDoesNotFollowARepair` |
| M: the old host closed the TAP device 1 to 2 s after the hypervisor, and the new host could not ask for its frames before | The guest's unread frames | A device with frames of a guest that has left stays until the move's timeout | `partition-loses-unread-frames` |

Each test fails without its fix.

| Programs | Seeds 7000 and 8, with 37 partitions |
|---|---|
| Before | Both failed, with 319 lost frames |
| With the first three fixes, but without idle times in marker replies | Both passed, with 2.1 M copies |
| With all fixes | Seed 8 passed. **Seed 7000 failed** with one lost frame of the `loss_repair` network, which was not traced. It was sent 12 ms before the pair's last delivery, which fits the first point below |

## What remains

- After a reordering, the frames up to the last delivery are still given up. That bound is late by the reply's transit and 2.1% of the time since the last lease reply.
- The old host knows that its guest has left only from the new host or a controller. Without both, it closes the device after 1 to 2 s, as it must for a NIC that is plugged again.
- The simulation shows neither cause of D: the counters of 1,700 seeds with partitions, 500 of them on the fast path, are equal with and without the fixes.
- M's repeated broadcast between two moving VMs was not traced.

## Wrong guesses

- Every recorded case of D had an adopted host, so the fast path looked like the cause. It only makes the reordering more frequent.
- M looked like D, because it also lost about 100 ms. Those were the frames before the old host learned of the arrival.
