# A dead bystander host makes a moving VM lose its frames to live peers

Status: fixed. Severity 2. Found by an independent model tester of tenants' features.

**Observed.** In three moves, about 1,500 unicast frames and 400 broadcasts for a live peer were lost.

**Cause.** An overflow takes a VM's oldest held frames, and a frame became the newest whenever it changed queues. The 16 MiB for
the dead host that the old host passed on thus displaced the guest's new frames.

**Fix.** A held frame keeps the time at which it was first held, also across the transfer, and each share is ordered by that time.
Evicting from the largest queue was rejected, because a dead host with many VMs has many small ones.

The transfer of those frames still delays the VM's other routes ([moves.md](../../docs/moves.md#limits)).

**Cost.** A B-tree insertion and removal for each held frame, in place of a linked list.

**Tests.** `tests/regression/tenants/dead-bystander-evicts-moving-frames.py`, and
`MoveTest.FramesForADeadBystanderAreEvictedFirst`.
