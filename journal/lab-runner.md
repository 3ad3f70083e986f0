# The lab's runner

## Leaving nothing behind

Clean-up code does not run after SIGKILL. So the runner is process 1 of a PID namespace with a private
`/run`: network namespaces are bind mounts there, disks are loop devices over unlinked files, and `up`
is reached through an abstract socket. The kernel releases all of it. tests/lab kills a lab and checks.

## Power loss

Killing a process keeps the page cache, so it cannot test fsync. A host that a scenario cuts power to
has its own ext4 file system, which is shut down without a log flush and mounted again. The same file
system gives a real ENOSPC. Other hosts share one, because 1,000 mounts would slow the start.

## Several machines without remote commands

One option was a leader that tells agents what to run. Instead every machine runs the whole timeline
with the same random draws, acts on its own hosts, and meets the others at barriers named after the
step. Only data crosses the network, and one machine is the same code with barriers that return at once.
The cost is a round trip for each barrier, and that a failed step on several machines ends the run without a
verdict.

## Killing a process in the middle of a handover

The freeze lasts a few milliseconds, so a timer either misses it or kills a process that has already
committed. strace's fault injection kills at a given system call instead. With `--seccomp-bpf` the
signal was never delivered and the handover completed.

## Wall-clock steps

libfaketime changes what a process reads, but not the kernel's timers. A host left 60 s behind used 96% of a
core, presumably in waits for an absolute time that the kernel considers past. host-faults.toml
therefore steps each clock and steps it back 1.5 s later, which also gives both directions. Kernel
timestamps on sockets are not shifted, so this fault does not test them.

## Error lines

Python's TOML parser keeps no positions. On an error, the reader bisects for the shortest prefix of the
file that contains the key, which costs nothing for a valid file.

## Adoption under faults

A take-over is refused while `overlayd` has no controller, which ended random runs early. With `retry_s`,
12 seeds repeated 18 refused take-overs and 11 commands that timed out. `random-adoption.toml` lowers the MTU
toward a host only while it is managed: nothing measures the path to a stock host.

A kill on a stock host used to open an outage that no restart closed, which would have excused all its later loss.

## Scenarios that were changed

faults.toml cut h9 from h10 in one direction. With seed 502 that pair has no traffic, so the run failed
as vacuous. It now cuts h9 from all other hosts, which includes that pair.

## switch-delay.toml on a shared machine

At 400,000 frames/s on 32 cores with a load average near 60, three seeds lost nothing apart from the
killed host's frames. Their p99.9 extra delays were 1.8, 36 and 46 ms, against 0.7, 14 and 18 ms for the same
statistic without a switch. So the goal of 1 ms was not shown, and cannot be judged on that machine. The rate
was not calibrated to 70% of the loss-free capacity.
