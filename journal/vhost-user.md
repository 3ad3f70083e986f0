# The vhost-user backend

## Who serves control messages

A control message can unmap the memory that a batch is reading. The options:

- A control thread, as in DPDK. Every batch then needs a lock or a quiescence protocol on both
  queues.
- The worker that owns the port, between batches. Receiving needs no lock at all, and sending needs
  only the lock that several workers need anyway.

We chose the second. Its risk is a front end that occupies the worker, so reads never block, a
dispatch serves one message, and a reply that does not fit the socket closes the connection.

The queues are not updated message by message. Each message destroys them and rebuilds them from the
session's configuration and guest memory. Start, handover, failed handover, reconnection, memory
hotplug and the start of dirty logging are then one code path. The price is four `epoll_ctl` calls
and two spurious interrupts per message, of which a guest sends about twenty per boot.

## No replay after a crash

Frames are forwarded straight from guest memory, so their buffers cannot be returned until the batch
has been sent. A crash in between leaves the used index behind frames that are already on the wire.

| Option | Problem |
|---|---|
| Publish the used index before forwarding | The guest may reuse a buffer that is being sent |
| Copy first, then publish | A second copy of every frame |
| `INFLIGHT_SHMFD` | Needs the front end's support, and is designed to resubmit requests |
| A position file in the runtime directory | Must recognize that the guest has rebooted meanwhile |
| Record the batch's end in `avail_event` | Rules out `EVENT_IDX` |

We record it in `avail_event`: one store per batch, and it lives and dies with the ring. A value
left by another backend is accepted only if it is within one batch of the used index and the used
elements match the available ring. Without `EVENT_IDX` a guest kicks for every frame between the
port's arming and its next poll, and is interrupted once per batch unless it sets the flag.

## Interrupts that cannot block

`O_NONBLOCK` belongs to the open file description, which the front end shares. It can clear the
flag and saturate the counter, and `write` then blocks the worker forever. Polling before the write
leaves a race. An AIO request with `IOCB_FLAG_RESFD` makes the kernel signal the eventfd without
blocking. Measured on a shared 32-vCPU EPYC VM, three alternating runs:

| | `write` | AIO |
|---|---|---|
| One interrupt, nobody waiting | 325-328 ns | 856-858 ns |
| Process exit | 0.4-1.6 ms | 54-83 ms |

An interrupt is paid once per batch, and only for a guest that does not poll. The exit time, which
the kernel spends destroying the context, adds to the restart after a crash (limit 1 s) but not to a
handover's pause. We accept both for the isolation. Kicks need no such trick: they are
edge-triggered and never read.

## Truncated memory

Requiring `F_SEAL_SHRINK` would refuse files on hugetlbfs and front ends that do not seal.
`sigsetjmp` around ring accesses would not cover the pipeline, which reads frames in place. So the
`SIGBUS` handler maps zero pages over the region and returns. System calls that read such memory
fail with `EFAULT`, which the UDP uplink counts against that packet alone.

## Faults found

- A send that made partial progress on a congested uplink withdrew the request for a kick, and the
  worker slept until the 100 ms timer. Found by reading the code after a 1,000-host run lost frames.
- The same run overflowed the uplink's 8 MiB queue: a move sent 208,000 control packets. The limit
  is now 64 MiB, above one full-size packet on every lane to 1,000 peers.
- A rebuilt queue reported its backlog as read before it had looked at the ring.
- A TAP port forgot after a crash that it had created its device. An interface alias now records it.
