# Changing the owner peer by peer

All figures: 4 CPUs of a shared 32-vCPU VM, Linux 7.3, at a load average of 40 to 120.

## Problem

Release 0.4.0 held all of a host's traffic until the slowest peer had answered an echo, and retried up to five times. At 400 hosts, one peer with a
slow echo cancelled an adoption, and the p99 around an adoption was 567 ms. One peer behind a firewall cost every other peer 128 ms to 2 s. The hold ended
at 900 packets whether or not the paths had drained, and two short-lived processes owned it.

## Where the frames wait

| Option | Verdict |
|---|---|
| One gate for each peer at the VXLAN device, in both directions | A broadcast is one frame there, so ARP would wait for the slowest peer of its network |
| One gate for each peer at the uplink's egress, in both directions | A marker would overtake `overlayd`'s held frames, or its leases would wait too. A TAP device segments an encapsulated TSO packet, so by estimate one thread would never catch up with a 10 Gbit/s flow. Not built |
| A qdisc with release times, so that no process holds anything | The release time is unknown until the echo returns. Not built |
| Take-over: the workers' backlogs | Chosen. They already copy a broadcast for each peer. The change is a schedule that `Peer` reads in three places |
| Hand-back: unicast at the VXLAN device, and the copies of other frames at the uplink's egress | Chosen. Both enter one queue for each peer, and TSO packets stay whole |

Received packets still share one gate. It waits for this host's old owner only. A gate for each peer would not shorten that wait.

`overlayd` holds everything, also while it adds a `clsact` qdisc. The gates find the hold device through a device map, whose entry Linux removes with the
device. That replaced the gate's deadline, the child process and the descriptor that the command lent to `overlayd`.

## An unmeasured path

Two tests seemed to contradict each other: a path of 900 ms that drops the probes must not reorder, and a guest behind a firewall, at half of its capacity, must lose nothing.
The first needs a hold of 2 s. An earlier attempt released that at four times the arrival rate, and lost 5,000 frames in the second.

The held frames now leave on a time axis that is compressed by 1.5, so the rate follows the traffic's own shape and no constant names a packet rate.
The price is that a peer behind a firewall sees 2 s of delay, which falls to nothing in another 4 s. A guest above two thirds of its capacity can still overflow. 1.25 would take 8 s.

A full hold cannot be given back to the old owner once other peers have changed. So the classifier counts each peer's bytes beforehand, and the command refuses
if rate times expected wait exceeds half of the capacity. A peer that stalls only after that check can still overflow it, as any silent peer can.

## Results

| Test | 0.4.0 | Now |
|---|---|---|
| `stalling-peer-delays-others`: largest delay of the other peers' frames, three take-overs; three hand-backs | 41, 45, 41 ms; 40, 40, 39 ms | 4.3, 6.3, 5.7 ms; 5.6, 8.8, 5.1 ms |
| `silent-peer-delays-others` | 5.1, 4.1, 6.3 ms; 4.9, 5.8, 4.8 ms, because it skipped that peer and its order | 6.5, 6.4, 6.3 ms; 6.0, 10.3, 4.8 ms |
| `adopt-long-drain.toml` | 16,305 of 850,884 lost | 0 of 1,262,111 |
| `unmeasured-path-reorders-busy-host` | 77 of 6,969 reordered | 0 of 17,515 |
| `paced-release-overflows-receiver`, both commands | 0 lost | 0 of 48,080 and 0 of 49,200 lost |

With 400 busy peers, all of them addresses of one namespace, the longest hold was 8.2 to 12.2 ms in eight changes. Sending the echoes took about 4 ms, and the minimum of 4 ms began at each reply.
It now begins at the old owner's last packet, and only the measured spread follows the reply: 5.0 to 5.6 ms in four take-overs, and 4.6, 6.3, 4.7 and 12.8 ms in four hand-backs.

`stalling-peer-delays-others` failed once, with medians of 10.9 and 11.6 ms, while a fleet of 20 hosts and a third fleet shared its four CPUs. Its control was not run at that moment.

The first hand-back flushed `overlayd` 100 µs after it had closed the gate of the received packets. `owner-change-reorders-with-rps` then showed one inversion in 50 changes.
By the code, a packet could still be on its way through the segmenter, which the old hold's 4 ms had covered by accident. Both directions now wait those 4 ms before the owner changes.
The next run had 5 inversions, so the classifier now also counts the packets in the segmenter, and a hand-back waits for them.
The first flag for that count made the mark of a released packet look like the segmenter's, and reordered 1,607 frames.

With the count, 150 changes beside two busy loops on the RPS CPU had no inversion. Before it, five runs of 50 changes had 1, 5, 0, 0 and 1. The cause is not proven:
the only inversion whose time is known fell into a take-over, which the count does not affect. See [the bug](bugs/owner-change-reorders-with-rps.md).

## Frames lost inside a sender

The run with 400 hosts lost 820 frames, and the listed ones were "inside the sending host". A slow peer alone did not reproduce that at 15,000 frames/s for each host, nor did holds of 0.5 and 1 s.
A hold of 1 s at 22,500 frames/s in each direction did: the one TAP queue for the whole host took 32,767 packets. That is the likely cause, but the original run was not repeated.
The hold device is now emptied into memory all the time, and received packets do not wait for a drain.

## False too-big signals in an adoption

`miravel-adopted.toml` at 20 hosts gave 1 to 5 false signals in three of five complete runs. All were for frames of 576 bytes, sent up to 5.7 s before
the *receiver's* adoption. A sender keeps copies of unleased frames. The receiver's kernel delivered some, its `overlayd` then got later ones of the same path, and the first
lease reply showed a gap in the digest. If the missing frames were exactly those above some size, the gap looked like a falling MTU.

The first guess was a marker on a path without later frames. 18 variants of a unit test for that passed without any fix. Two log lines in a lab run named the gap.
The copy of an unleased frame now has no size, as such a frame has no receipt.

## Not done

- A restarted `overlayd` does not resume a drain.
- The copies of a broadcast are held only on uplinks. A route to a peer through a device that receives no VXLAN is not covered.
