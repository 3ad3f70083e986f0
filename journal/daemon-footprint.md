# The footprint of overlayd

## Problem

1,000 hosts must fit on one machine: under 24 MB of private memory and 0.2% of a core each when idle,
and within a `pid_max` of 32,768, which counts threads. Figures are from
`tests/daemon/measure_daemon.py` (1,000 peers, 35 ports) on a shared 32-vCPU AMD EPYC VM.

## Threads

gRPC 1.51 sizes its event engine's pool by `gpr_cpu_num_cores()` and has no setting for it.

| Option | Outcome |
|---|---|
| Restrict the CPU affinity | The function reads the number of configured CPUs, so this was not tried. |
| Speak gRPC over nghttp2 on the control thread | Three threads and fewer libraries, but our own HTTP/2 and TLS plumbing. Not built. |
| Define `gpr_cpu_num_cores()` in the executable | Chosen: two lines. 41 threads become 11, and the machine had 14,000 threads in all during a 1,000-host run. |

The stream uses the synchronous API with a reader and a writer thread. A save gets a thread for its
duration, so a hung disk delays neither tables nor status.

## Idle CPU

| Change | Idle CPU |
|---|---|
| First version: each second, ask the workers for a report, peers and counters | 0.156% |
| Skip that once no worker has handled a packet or a timer for 8 s | 0.092% |
| Turn off Abseil's deadlock detection, which Debian's build leaves on | 0.061% |

One run each. What is left is the HTTP/2 ping every 2 s that finds a hung replica.

## Polling

A rule such as "poll for 50 µs after each frame" would keep a core busy at Miravel's average of 15,000
frames/s in and out, and so would a rule that adapts to the gaps between frames. Instead each frame
earns 1 µs of polling, up to `busy_poll_us`, and idle time spends it. Waste is then bounded by the
frame rate, and a worker above roughly a million frames/s never sleeps. This was reasoned, not
compared. `coalesce_us` is off by default because it adds delay; it is for machines that run many
more hosts than they have cores.

## Start and updates

A start takes about 60 ms of CPU, half of it before `main` in the dynamic loader (76 libraries).
Static linking was not pursued: 1,000 hosts were ready in 5 to 9 s against a goal of 20 s.

Every stage change or delta rewrites the whole state file. That is 4.1 ms of CPU with 1,000 peers
(4.7 ms before `malloc_trim` was delayed and the deadlock detection turned off), more than half of it
in the kernel. It follows the update's effect, so it only matters when 1,000 hosts share a machine.
An append-only log would be cheaper, at the price of a recovery path. Delaying saves to merge them
was rejected: it widens the window in which a crash without controllers restores old tables.

## Leaving a replica

The first rule was 2 s for the first answer, doubling. When 1,000 hosts reconnected to restarted
replicas on a busy machine, each host abandoned two handshakes, and the fleet took 18 s. Now the short
timeout covers only the handshake, which is what a paused replica fails; after it, pings take over.
A later run took 7 s, but the load and the controller differed too, so the gain is not isolated.
