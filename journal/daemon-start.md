# When a starting host is live

## Problem

A crashed host must forward within 1 s with every controller down, but its disk may be stale, and a
live host that drops frames for VMs it does not know breaks P6.

| Option | Cost |
|---|---|
| Forward from the disk at once | Drops frames with stale tables although a controller was milliseconds away. |
| Always wait for a controller | Losing the controllers and one process becomes an outage. |
| Wait until a controller answers, all have failed, or 500 ms have passed | Chosen. With controllers down and refusing connections it costs nothing. |

Nothing on the host can detect a stale disk after a reboot. [Witnesses](daemon-witnesses.md) do.

`finalize` is the one fact that a stale disk can miss but not invent. So `overlayd-vxlan` trusts a
saved "finalized" and exits, and `overlayd-geneve` distrusts a saved "not finalized" only enough to
wait for a controller.

## Apply before saving

An assignment takes effect at once and is confirmed after its fsync. Saving first would let a full
disk block a rollback. It is safe because the controller counts a host as possibly in a stage from the
moment it assigns it.

`saved_revision` could vouch for the wrong tables: after a store is restored, one
revision number has two meanings. Each snapshot now resets it until the next save.

A fault run then showed the cost of applying first. A sender with a full disk reported a move as
settled, the old host was withdrawn, and the sender crashed with every controller down. It restarted
on the tables from before the move and lost 8,878 frames. Two changes: a revision is settled only once
it is saved, and a state that cannot be saved goes to the runtime directory, where a restart finds it.
Removing the state file after a failed save would also have been safe for the tables, but would lose
the confirmed stage. The copy was first written only after a failed save. Another run rolled a disk
back across the reuse of a VNI and a TAP name, and frames crossed tenants, so it is now always written.

## The gate's record

A missing record could be read as "no process has run since the boot", which would let the uptime
count and save 5.1 s at a first start of `overlayd-vxlan`. But it is also what a deleted runtime
directory or a failed write looks like, and the mistake would break P1. A missing record therefore
means the full wait. A boot ID on the disk would not help, since the disk can be stale.

## ThreadSanitizer

Debian's protobuf is built without it, and `map_field.h` changes a class layout under
`__SANITIZE_THREAD__`, so an instrumented build crashed in a map's destructor. Undefining the macro
fixes that. `race:` suppressions for gRPC did nothing, because uninstrumented frames are missing from
the stacks; `called_from_lib:` works.
