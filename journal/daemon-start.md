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

## Witnesses instead of the 500 ms

With hung controllers, a crashed host waited out the whole 500 ms. The question behind that wait is
whether the tables have changed since the crash, and the witnesses can answer it in one round trip. After
a crash one confirmation is enough, because the tables are at worst as old as those of a host whose
updates lag. After a reboot the controllers keep their 500 ms: the disk may be a backup of any age, and a
witness may lag.

What remains of a start is mostly not ours. On a loaded machine, `overlayd --version` took 25 ms of CPU,
nearly all of it loading 78 shared libraries, and OpenSSL needs another 5 ms to check the TLS files.

## A slow link to the controllers

At a round trip of 2.6 s, the snapshot delayed a ping's answer past its 3 s timeout on every attempt.
Raising the timeout would slow the detection of a hung replica for everyone, so it follows the duration
of the handshake. The controller cannot do the same, because gRPC has one ping timeout for a server and
also sets it as `TCP_USER_TIMEOUT`. It now has a long one, and notices absent hosts by their heartbeats.
At 10 s a host rejoined in 86 s (one run), most of it spent doubling the timeout.

## F27: a rebooted sender that had not sent 1,840 frames

Three more runs of the seed on 0.2.0 passed, but each had frames delayed by 170 to 178 ms after a
restart. A capture of 16 restarts shows why: the guests queue 8,000 to 24,000 frames during the outage,
and the host then sends without a pause at about 130,000 frames/s, the limit of AF_XDP on the lab's TAP device,
for 60 to 180 ms. The scenario cuts the power again after 400 ms. A machine half as fast at that moment
explains F27: the frames were in a host that lost power. The first guess, a lost request and its
backoff of 25 + 50 + 100 ms, fitted the numbers and was wrong.

## Static libraries

With gRPC, Protocol Buffers and Abseil [linked statically](handover.md#less-work-and-forwarding-first), against fd047c4, three
runs of four restarts side by side on an idle machine, in milliseconds:

| Start until ready | Before | After |
|---|---|---|
| With controllers | 48 (32-53) | 35 (33-41) |
| With hung controllers | 50 (30-55) | 40 (20-42) |

With hung controllers a witness must answer, and the lab's fabric connects to a vhost-user uplink only every 20 ms. Without
PIE the loader would save another 3 ms, which is not worth losing address randomization.
