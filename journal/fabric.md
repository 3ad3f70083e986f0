# The fabric

## Problem

The promises are about multipath networks, and the test kernel has no netem. The checkers also need
the fate of every packet, which a kernel queue does not report. So the underlay is a program. It has
to keep 50 µs delays on 2 cores and carry millions of frames per second on many machines, and it
must never be the hidden cause of a loss or a reordering.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Attaching a namespace | veth with a packet socket; TAP | TAP with `noqueue`. It has one queue and one drop counter, so overflow is exact: a test stops the fabric, sends 1,000 packets and finds delivered + overflow = 1,000. Without offloads the kernel segments and checksums, so every packet is a wire packet. |
| Neighbors | All on-link; one gateway | Both. Linux shares one 1,024-entry ARP table among all namespaces, so large fleets use a permanent gateway entry, and the dead-rack scenario uses on-link addresses. |
| Faults and triggers | A command for each; rules | One rule type with a match and an effect. A trigger is a rule that notifies, so "drop the first marker and tell me" acts on that very packet. No scenario has needed a new command. |
| FIFO when a delay falls | A queue per path; a due time per path | `due = max(now + delay, the path's last due time)`, and one heap per thread ordered by due time and arrival. Queues are per pair, path and port, so delaying controller TCP holds back no tunnel packet. |
| Threads | A lock per destination ring; one owner | One thread owns each endpoint. Batches of records pass between threads, and the same records cross machines over TCP. |
| A host that dies with packets in its ring | Keep the ring; reset it | Reset. A kept ring would hand the next process packets older than `max_packet_lifetime`. |

## Speed

The first profile (8 hosts on vhost-user, 0.5 M frames/s, load average 120) had about a quarter of
its samples in wakeups and most of the rest in cache misses on frames that another core had written.
The heap and the allocator, which were the first guess, were under 10%.

| Change | Evidence |
|---|---|
| Prefetch each batch, and run at nice -10 | The 1 M frames/s run went from void to passed, and median lateness from 1,111 to 59 µs. They were changed together on a loaded machine, so neither has its own figure. |
| `poll_interval_us` | With the above, waking sleeping hosts and threads was 30% of the profile. A thread in a plain sleep needs no interrupt. It adds delay, so it is off by default. |
| `spin_us` | Removes the timer's wakeup latency: median lateness 29 µs without it and 0 with it, at 20,000 frames/s. It costs a core per thread, so it is off by default. |

Current rates are in docs/performance.md.

## What went wrong

- A TAP queue length of 32,768 was refused with ERANGE. 32,767 is accepted.
- Closing 1,000 TAP devices took over 50 s, 50 to 90 ms each in turn. They are now persistent and go
  with their namespaces in one batch.
- Lateness showed nothing while a saturated link between machines held packets for over a second
  inside TCP. `link_delay_us` now measures that.
