# One supervised keeper holds every device

## Problem

Three open bugs had one cause: who held a device while `overlayd` was down depended on its kind and on the process's privileges, and nobody watched the holder.

| Bug | Holder |
|---|---|
| [qemu-crash-loses-over-64](bugs/qemu-crash-loses-over-64.md): 686 to 927 frames for each crash | None |
| [moved-tap-restart-loses-frames](bugs/moved-tap-restart-loses-frames.md) | None, if `overlayd` could enter namespaces |
| [frozen-keeper-blocks-tap](bugs/frozen-keeper-blocks-tap.md) | A keeper that did not answer |

## Sessions

The first attempt (821d275) held QEMU's connection and answered nothing, which [aborted QEMU](bugs/kept-connection-aborts-qemu.md). The journal expected
that answering needs "a second backend without queues". It does not. The keeper imports the ordinary port from a checkpoint, starts it, and never reads a
frame. `GET_VRING_BASE`, the dirty log and an interrupted batch are then handled by the code that handles them in `overlayd`.

A checkpoint is taken by the control thread, once a second, and the worker can change the session at any moment. So each checkpoint has an eventfd, which
the worker writes *before* it reads a request. The keeper never serves a checkpoint whose eventfd is readable. The worst case is the old behavior, a reconnection.
A handover writes it too. Otherwise the end of the old process would look like a crash, and two processes would read one connection.

The next process admits a kept session as it would a reconnection: by the VM's name, network and address, the peer's process and its memory file.

Not chosen:

- **The keeper also holds the listening socket.** A guest could then boot while `overlayd` is down, but the keeper lacks the record that refuses a guest whose name has passed to another network.
- **The keeper is the only vhost-user endpoint, and `overlayd` its client.** Every request would then depend on two processes, and a keeper's crash would cut off every guest.
- **Keeping every front end's connection.** Only QEMU's guest discards frames while it is disconnected. The others would start a keeper on each of the lab's 1,000 hosts for nothing.

## Supervision

Killing was "not tried" because it loses the moved devices. That is true only while `overlayd` is down. A running one has them all, so it checks the keeper every second and
replaces it at no cost. The kill at a start remains for a keeper that froze just before.

A plain timeout would be wrong. Both processes wait for the RTNL lock, which was held for over a minute several times while these tests ran. So a keeper counts as silent
only while none of its threads is runnable or in an uninterruptible wait.

## What was deleted, and what was not

Deleted: the test for `CAP_SYS_ADMIN` that decided who gets a moved device, the keeper's watch on the lock file with its announced starts, the request that closed local
devices, and the poll of `admin.sock` for earlier releases.

systemd's descriptor store stays, as a second copy of moved devices. It was to go, but `systemctl restart overlay-devices overlayd`, which `needrestart` runs after a library
upgrade, would then cut off those guests until an operator moved their devices back. It is also what makes the kill at a start safe under systemd.

## Remaining risks

- If the keeper is frozen and `overlayd` is down, a request blocks QEMU until one of them runs again. A kill then fails the request, which aborts a QEMU that is starting a migration.
- QEMU aborts if the keeper's 6 s end in the instant of such a request, as with the crash of any backend.

## Results

| Script | 0.4.0 | Now |
|---|---|---|
| `qemu-crash-loses-over-64` | 686 to 927 lost | 0 of 5,020 |
| `moved-tap-restart-loses-frames` | Fails | 100 of 100 arrive |
| `frozen-keeper-blocks-tap` | The port fails | It attaches |
