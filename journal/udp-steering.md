# Steering datagrams to workers at start

## Problem

With several workers on the UDP uplink, a restarted receiver reordered frames: 78 in 40 restarts at
15,000 frames/s, and none with one worker. Its peers keep sending under their leases while it binds
its `SO_REUSEPORT` sockets one by one. Until the last is bound, the steering program's index can be
out of range and the kernel falls back to its own hash, so one path reached two workers.

| Option | Outcome |
|---|---|
| A drop-all filter, removed once the group is complete | Not built. A datagram can be steered before the last bind and filtered after the removal. |
| Redirect misplaced datagrams between workers | Not built. They would still be overtaken. |
| A permanent filter that accepts only the socket's own paths | Chosen. No reordering in the same run. It applies only with several workers; its cost per datagram was not measured. |

Steering goes by position in the group. At first a new process could join the group of a hung
or exiting one, whose departure then permutes the positions for good. The first socket now checks
that the port is free, and a handover retries while it is not.
