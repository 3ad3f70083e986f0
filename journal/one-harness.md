# One harness

Ten modules built a fleet beside tests/harness: eight under tests/regression, one for overlayd's tests and one for the controller's.
Each had its own namespaces, etcd, controller, `overlayd.toml` and exit statuses, and four had a vhost-user front end.

## Options

| Option | Result |
|---|---|
| Rewrite 539 scripts as pytest functions on `Fleet` | Rejected. Their topologies and workloads are part of their triggers, so each would need proof that it still finds its bug |
| Move the ten modules into tests/harness | Rejected. It removes no duplicate |
| Split `Fleet` and `Host` into a base and a kernel VXLAN part, and rename the scripts' calls with a codemod | Chosen |

What differed between the modules and can affect timing became a class attribute: the condition for a daemon's start, timeouts, a tmpfs or a disk,
and whether a command mounts its own /sys. The polling interval is set for each process. The streams of stress/, devices/, tenants/ and record/ stay there,
because each paces its frames differently. They share the sockets, the frame builders and the counting of faults.

The scripts' sleeps are unchanged. Many are the interval in which a fault or a duplicate must appear, and no codemod can tell those from a wait for a condition.

## Result

Every script ran once after the port, on the programs of 292ff587. A script that stays an expected failure reports the same finding as before.
The port's own errors all appeared as setup failures: two positional arguments, a renamed keyword, a download below the tmpfs, and the switch's name inside shell strings.

The first `VirtioDriver.queue_frame` called four helpers, which would have slowed the floods. It now takes 1.2 µs for a 1,400-byte frame, against 1.5 µs in the former driver of stress/.

`test_paused_old_process_never_serves_again` failed in 4 of 50 runs before the port. It stopped overlayd at its third `poll`, and a `poll` of the device keeper's pipes can come first.
It now recognizes the wait for the commit by its socket and its timeout, and passed 60 of 60 runs.
