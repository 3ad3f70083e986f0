# Taking a host over from kernel VXLAN

All figures: a 32-vCPU EPYC VM, Linux 7.3, shared with other builds and tests (load 30 to 50).

The hold of the whole host that this file describes was [replaced](owner-change.md) in release 0.5.0.

## Problem

QEMU holds the TAP descriptor and the kernel's VXLAN socket holds UDP 4789. Both directions must move
to `overlayd` without loss or reordering, within 10 ms, reversibly, with a crash possible anywhere.

## Options

Times are for one `ip -batch` or `tc -batch` process, five runs, and include its 4-5 ms start.

| Option | Result |
|---|---|
| Bind 4789 beside the kernel | `EADDRINUSE`, also with `SO_REUSEADDR`, `SO_REUSEPORT` and a specific address |
| Set the VXLAN devices down, then bind | 8-13 ms for 1 device, 11-15 ms for 35. Packets meanwhile get port-unreachable |
| Packet socket on the guest's TAP | It gets a copy, so the port must also leave the bridge: 4-6 ms for 1 port, 18-22 ms for 35, and frames meanwhile are duplicated or lost. It needs a second port implementation |
| `u32` + `mirred` on each port | 8-11 ms for 1 port, 10-12 ms for 35. No way to hold packets: this kernel has no `sch_plug` |
| `sk_lookup` (reasoned, not built) | Switches atomically, but sees no payload, so it cannot pass control messages while it holds tenant packets. It cannot hold, covers only the uplink, and needs a bpffs pin |
| One tc-BPF classifier with a shared owner word | Chosen. One store moves all ports and the uplink |

The classifier redirects a guest's port to a second TAP device, so `overlayd` needs no new port type
and the kernel keeps handling offloads. The price is one redirect and a TAP read for each frame.

## Order

The receive side is local: hold, flush the old owner, release. The send side is not. The kernel hashes
the inner ports into the outer source port and we hash addresses into 16 lanes, so a flow changes its
path, and a stock peer answers no marker.

- Narrowing the kernel's `srcport` range beforehand is itself a path change.
- Making a stock peer answer on the old path needs an ARP probe inside a tenant's network. Rejected.
- Keeping the kernel's source port for each flow puts per-flow state on the frame path, and later
  drain markers would not cover those paths. Rejected.
- Chosen: an ICMP echo to each peer, which proves that our egress queue has emptied, then a timed wait.

3 hosts, 22,500 frames/s, 10 take-overs and 10 hand-backs of one host, every frame checked:

| Path delays, µs | Wait | Reordered | Hold, median / max: take-over; hand-back |
|---|---|---|---|
| 50-3,500, one flow for each VM pair | 0 | 32 of 563,631 | 1.2 / 2.7 ms; 2.0 / 3.3 ms |
| the same | 4 ms | 0 of 560,592 | 5.8 / 6.8 ms; 7.1 / 8.1 ms |
| 50-1,500, 200 flows for each host | 0 | 0 of 478,499 | 1.2 / 1.4 ms; 2.3 / 3.9 ms |
| the same | 2 ms | 0 of 473,830 | 3.7 / 10.0 ms; 4.7 / 15.2 ms |
| 50 and 10,000, 200 flows | 2 ms | 47 of 453,016 | 4.2 / 8.9 ms; 4.9 / 11.8 ms |
| 50-500, 35 VMs and networks on the host | 4 ms | 0 of 1,020,494 | 6.1 / 7.6 ms; 9.8 / 17.4 ms |

No run lost a frame. The third row shows that sparse flows hide a missing drain, so the tests use one
flow for each pair. The fifth shows the limit: the wait must exceed the spread of the paths. The first
default was 2 ms; it is 4 ms because order is a promise and the gap a goal.

## Opening the gate

Held packets go to a TAP device with a VLAN tag that names their origin, and the command writes them
back. A packet that goes directly while one is still queued would overtake it. So the closed bit and
the count of held packets share one word, and the gate opens by compare-and-swap once as many have
been released. A BPF ring buffer would survive a crash, but loses the checksum offload fields.

## Wrong guesses

- "Attaching a tc filter is invisible." The first runs of `adopt.toml` lost 2 and 28 frames and
  overflowed the uplink's TAP device. Linux deactivates a device while it adds a `clsact` qdisc. With
  tcx, which needs no qdisc, the loss is 0. `--clsact` stays for kernels before 6.6.
- "The hold queue can be any length." `txqueuelen` above 32,767 is refused.
- A stock bridge forwards only up to 1 s after a port gets its carrier. The lab lost its first frames
  to that, and `hand-back` waits for the port state for the same reason.
- "Unmanaging a host can also return it to `legacy`." Peers cannot drain a Geneve lane toward an
  unmanaged host, so a hand-back from `switched` held their frames for 2 s, and a missed timer in the
  engine left some lanes held for good (1,907 frames lost). The command now waits for `legacy` first:
  0 lost, and a largest extra delay of 11 and 13 ms in two runs.

## Two take-overs at once

Random adoption runs reordered frames in 2 of 24 seeds. A receiver held both the kernel's and
`overlayd`'s packets of a sender that was adopted meanwhile, and released them in one burst to different
workers. Holding ICMP echoes too would make two such hosts wait for each other until their timeouts.
The release instead pauses where a peer's source ports change. `adopt-two-hosts.toml` reordered in 5 of
16 runs before, and in none of 24 after.

Further sweeps failed 4 of 28 seeds for two other reasons. A hand-back waited only until `overlayd` had
sent its frames, so the kernel's frames passed them in another worker of a restarting receiver; the flush
now waits for markers. And a take-over checked once that `overlayd` was live, then gave the traffic to a
successor that was still starting, which lost up to 2,500 frames. It now keeps its connection open and
cancels if that has closed.

## A peer that misses the hand-back

`test_hand_back_fails_until_overlayd_can_flush` failed once: 0.4 s after an isolation of h2 ended, its frames
for h0 stopped for 1.5 s. The first guesses were a backoff, a polluted round trip and ARP. All were wrong:
frames had flowed again for those 0.4 s, and stopped when h0 was handed back. The command skips hosts that are not
connected to a controller, and h2 had not reconnected yet. It took h0 for managed, got no reply from the port that
now was the kernel's, and held its frames until its tables arrived. `hand-back-cut-peer.toml` reproduces that
in every run: 4.5 s of delay, which a longer cut turns into loss.

| Option | Verdict |
|---|---|
| The command waits for every host | At 1,000 hosts one is always down |
| It waits for the hosts that hold a lease | An idle peer that sends later is still cut off |
| Believe every reply that says "unmanaged" | After a take-over the host may learn last that it is managed, and its peers would skip drains for 3 s |
| Believe it on the Geneve port while VXLAN is unanswered | Chosen. It is the evidence that a restarted host already accepts |

## Owner changes on a saturated machine

`random-adoption.toml --seed 4 --uplink af-xdp --workers 4`, 12 at a time at a load average near 100, failed 9 of 48 runs.
The first guesses, the AF_XDP mailboxes and the start check, were wrong: every failure was at an adopted host, which has a UDP uplink.

| Runs | Violation | Cause | Change |
|---|---|---|---|
| 5 | 5 to 181 frames from stock peers lost | The segmenter's input came up before its peer, and so dropped packets until the kernel's link watch ran. A fresh veth pair lost its first packet in 13 of 20 trials in that order, and in 0 of 20 in the other | The output comes up first |
| 4, one of them also above | 1 to 22 frames reordered | The receiver's `overlayd` had the traffic but was unmanaged, and read the sender's old and new source ports on different workers. Inferred from the timelines | A read barrier after the spread. The gate waits for its `overlayd`'s backlogs instead of sleeping |
| 1 | 402 signals missing | `take-over` succeeded although the host had crashed before saving that it is managed | It waits for that save |

At 384b66a, with less other load, 2 of 48 runs failed. None lost a frame or a signal. They reordered 653 frames and 1 frame between
the two hosts that change owners, and that is open. The barrier skips a peer that is silent for 512 ms, needs the sender's
`overlayd`, and does not cover frames that the receiver's gate holds.
In the first run the sender's `overlayd` answered no request for 1 s, so no barrier was sent, and 652 of the late frames belonged to one
worker of the receiver. In the second the receiver's `overlayd` was down shortly before; it was not traced further.

## Arrival epochs

The barrier above let a timeout decide the order, so it is gone. Only the receiver sees both of a peer's paths in their
order of arrival. Its classifier counts the changes of any peer between kernel and lane ports, and writes the count into
the reserved bits of the VXLAN header. The workers deliver one epoch before the next. Nothing crosses the network, the
sender's `overlayd` is not needed, and packets that the receiver's gate has held are stamped on release.

| Option | Verdict |
|---|---|
| The barrier without a timeout | A stalled peer would hold all of the sender's traffic |
| All VXLAN from one peer on one worker | A marker must reach its path's worker, and one peer could use only one core |
| An epoch for each peer, whose packets wait in a side queue | Other peers would never wait, but it needs a copy, a memory limit that drops, and backlog tokens across threads. Not built |
| One epoch for the host | Chosen. Each change makes all workers wait once for the longest backlog. A flood's later packets have the new epoch, so they prolong nothing |

Two defects of the first version were found by reading. A worker that polls an empty socket counts as holding during
`recvmmsg`, and the wait required all others to be idle in one pass; each is now checked off once. And every peer's first
packet started an epoch, which is 1,000 waits after a take-over in a large fleet.

`adopt-stalled-receiver.toml` pauses the receiver for 3 s around each owner change. At 4 workers and a load average near 60, the barrier
reordered 495 to 2,546 frames in 3 of 4 seeds, and the epochs none in 4. A draft with one cycle and 2,000 frames/s caught the barrier
in only 2 of 8 runs. One with 8,000 frames/s lost 830 frames once, with the barrier; its burst of 24,000 exceeded the guest's TAP queue.

## A reboot beside a hand-back

`random-adoption.toml --seed 1` once gave a false too-big signal. Its timeline cuts the power of h3, whose build has only VXLAN,
close to several hand-backs, and the load decides how close. Repeats at 1 and 4 workers and a load average of 50 to 100 showed two defects.

| Symptom | Cause | Change |
|---|---|---|
| 7 and 15 delivered frames reported as suspected losses | A host vouched for its receipts during the first 500 ms of a hand-back, but the kernel had the traffic sooner. The rebooted sender still sent under a lease | The flush before the owner changes ends that time |
| h3's frames for a handed-back peer waited 4 s in 9 of 24 runs | The peer's `overlayd` had only the Geneve port, which h3 never tried. It waited out a silence, or repeated a fence request for good | It asks on that port while the gate is closed, and routes requests there while it answers |

The lease requests alone removed the 4 s, but h3 then lost all frames for the peer in 3 of 24 runs, because its fence requests still went to
the kernel. A unit test shows that stall without either change too. With both, its frames wait 3.1 s for the fence to expire, and those
of a build with both formats 2.8 s. The first guess, the wait after a recent boot, was wrong: the lab does not reset the monotonic clock.

With all changes, 39 of 40 runs passed, and none lost a frame or gave a false signal.

Open: in the other, h3 rebooted during a hand-back, and the peer was adopted again 4.7 s later. h3's frames for it waited up to 5.4 s.
And in an earlier run h0, with both formats and switched, reached a controller again just after h4's hand-back. It held every frame for h4 from then
until it was killed 4.8 s later, and 1,006 were overdue by then. That was not traced.
