# Punted frames wait for the next process

## Problem

While `overlayd` was down, an adopted host's classifier went on forwarding, but its sockets were closed and its relays had no reader. Every punt was lost: broadcasts, fragments,
and all frames of a route or flow group that was blocked. A managed sender could not repair that, because it repeats no frame once a later one of the path has arrived, and the kernel had delivered those.

## Options

| Option | Outcome |
|---|---|
| The classifier diverts punts to a hold device, and the next process releases them | Not built. A marker would overtake the held frames of its path, so control messages would have to be held too, except those of the start check |
| **The device keeper holds the receive sockets, the redirect and the relays** | Chosen. To the peers and to the next process, the restart looks like a pause |
| The keeper also holds the lanes' sockets | Not built. They have no frames, and a crash can leave them with the temporary options of a neighbor's hold |

The start check reads the sockets with engines that know no VM, so it would discard the queue. Saving its packets for the workers would need their order across workers.
After a crash the check only shortens the 500 ms that the controllers get, so a process with kept sockets skips it.

The queues are discarded after a hand-back, with another worker count, address or port, and if the build has lost a format. A relay's are also discarded for another VM with the same address.

## Costs

- One unicast punt now delays its flow group or route until the restart. Before, the punt was lost and the rest went on. A frame that is not IP therefore no longer blocks its route, or each ARP refresh would do that.
- A crash still takes the frames that the process has read. In Geneve on the slow path, the sender used to repeat those, because nothing arrived behind them. Now the queued frames do.
- The tunnel ports stay bound for 6 s. The keeper frees them for release 0.4.0 and for `overlayd gate`.

## Results

`test_restart_keeps_the_slow_path` kills and then stops a host for 0.5 s under fragments and broadcasts in both directions. It failed before, and now loses nothing with a managed or an unmanaged peer.

## What the tests found

| Symptom | Cause | Fix |
|---|---|---|
| 25 to 41 frames arrived twice after each restart of 2.8 s | The worker delivered a path's old broadcasts after the kernel's later frames. It distrusted the classifier's record of the last packet, which was over 2 s old, so it named a broadcast as the last frame | After a gap in its reads, the record's age counts from the start of that gap |
| After a crash and a hand-back, peers held their frames for 2 s more | They wait for a port-unreachable from the Geneve port, which the keeper still had | `hand-back` has the keeper close the sockets first. Closing them when the classifier was gone came too late |
| Frames arrived twice after a lab's reboot | The classifier had survived on the bridges, and the new VXLAN device delivered admitted packets without counting them until it was bound | Without kept sockets, the devices are bound before the workers start |

## A hand-back without `overlayd`

Peers hold their frames for a crashed host until its Geneve port is unreachable. The keeper closed that port only when the hand-back removed the last device, so the frames waited about 510 ms beyond the hand-back,
and the test of it failed on a loaded machine. `hand-back` now tells the keeper to close the sockets before it tells the controllers. The longest wait was then 3 to 20 ms in nine runs.
