# Finding the limits at 400 and 1,000 hosts

Final figures are in docs/scale.md. This is the search.

## One machine first

| Attempt (1,000 hosts, 50,000 frames/s, 32 shared cores) | Result | Cause and change |
|---|---|---|
| UDP uplink | Collapse: 4.7 M lease requests for 167,000 tenant frames in 63 s | The retransmission timeout was capped at 200 ms. Once the fabric's queue exceeded that, some 60,000 pairs retried in both formats and kept it full. The product now backs off host-wide. The scenario moved to the vhost-user uplink, which spares the fabric two kernel crossings for each packet |
| vhost-user uplink | 447 frames lost | The uplink dropped behind a full ring: a broadcast to 1,000 hosts, and move flushes retried toward 20 dead ones. Fixed in the uplink and the engine |
| the same | 61 false too-big signals | A receiver that had lost power could not vouch for frames that it had delivered. Fixed in the engine |
| the same | 18 s until all hosts rejoined | Hosts abandoned TLS handshakes after 2 s and repeated them. Now 3 s on the same machine |
| the same | Verdict after 87 s, exit after more than 140 s | Closing a TAP device costs 87 ms, serially (100 devices: 8.7 s). Persistent devices go with their namespaces in one batch (0.35 s). Now 60 s in all |

## Several machines

The first run, at 200,000 frames/s for each machine, lost millions of frames while no process used a
whole core. The guess was a full uplink ring. A plain TCP test gave 0.9 to 1.5 Gbit/s for each machine,
and 200,000 frames of about 490 bytes on the link are 0.8 Gbit/s. The link was the limit, so many small
machines are better than few large ones: 110,000 frames/s passed and used 2.5 cores.

With 77 machines each link carries 1,300 packets/s. Batches of 8 ms keep a machine at about 10,000
writes a second. Shorter batches were not tried at that size.

| Run at 1,000 hosts | Hosts on machines | Result |
|---|---|---|
| 7.5 M, mixed sizes | blocks | passed |
| 12 M | blocks | 775 frames lost, and 303 in a repeat with more logging; all those listed at hosts of the restarting rack |
| 30 M, 64 bytes | blocks | 121,415 lost |
| Miravel, UDP, 6 M | blocks | 3,746 lost at the restarting rack, and fabric overflow |
| 12 M | round-robin | passed; the p99 delay after a restart fell from 1,005 to 158 ms |
| 20 M, 64 bytes | round-robin | passed |
| 15 M; 30 M at 64 bytes | round-robin | 236,507 and 31,521 lost |
| Miravel, UDP, 6 M; 4.5 M | round-robin | failed; passed |

In blocks, the 20 hosts of a rack were on two or three machines, so everything that the fleet had held
for them went through those links at once. Real hosts have a link each. The scenario and the checkers
stayed as they were; only the placement changed. The losses do show what a host does when its underlay
stalls for a second at 12,000 frames/s: frames are lost inside the sender, presumably by overflow of its
hold memory (the counters were gone after the next handover).

The losses that the reports list above those rates are on machines 5 and 65 (13 to 17% idle on average, up to
20% steal time), mostly during the handovers. At UDP 6 M, one fabric thread averaged 80% of a core, and
that machine's hosts lost their controllers, whose TCP crosses the same thread.

## The handover gap at scale

`upgrade_gap_us` had a p99 of 410 ms at 1,000 hosts and 40 ms at 400, while in the next runs the daemons
logged pauses of at most 60 ms. Four new processes loading their tables at once saturate a 4-core machine, tunnel
included. With one at a time on each machine (still 77 at once) the p99 was 16 ms and the maximum 62 ms.
The scenario keeps four, as the harsher test. Later runs of it gave 35 and 285 ms.

## New VMs

The first figure, a median of 303 ms, was mostly the lab's: it started the guest only after all 1,000
hosts had reported the change. Starting it once its own port exists gives 101 to 113 ms. A tail of 200 to
520 ms remained, at 50 hosts as well. It was the measure: a background channel of 50 frames/s in bursts of
32 pauses for 640 ms. On evenly spaced streams the p99 is 164 to 198 ms for a new VM. One run in three still has 274 ms for a
moved VM, which was not analysed. These runs had a second, noisier set of machines, where stage
changes took 0.31 to 1.55 s against 0.26 to 0.36 s on the first.

## Not done

- No profile was taken: no product process was near a whole core (a host used 6%).
- 30 M frames/s on more machines. Nothing but the machines' CPU is known to prevent it.
- `thousand-local.toml` on the UDP uplink after the back-off fix.
