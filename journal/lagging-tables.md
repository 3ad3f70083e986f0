# Moves between hosts whose tables lag

**Problem.** At 1,000 hosts the controllers were slow, and a moved VM lost the frames of unmanaged senders for 0.3 to 1.1 s, from 8.6 to 9 s after its arrival.
A host in its take-over also lost a moved VM's first 0.5 s, as in finding B of the [promise check](promise-check.md).

The unit tests delay each host's tables. That run's counters were not examined, so the causes below fit its symptoms, but are not proven to be its causes.

| Case | Delivered before | Cause | Now |
|---|---|---|---|
| The old host's tables lag by 1 or 8 s, or the new host's by 1 s | All | | |
| The new host's lag by 8 s | 665 of 765 | The old host began to relay 6 s after the recorded arrival. The new host recognized a relayed frame only once its tables had that arrival | It does so from the guest's arrival on |
| Only one host's tables list the sender as unmanaged | None | Each host required that of its own tables | The old host also goes by the kernel's source port, and the new host accepts its unicast |
| A receiver in its take-over or hand-back has tables without the move | 194 of 200, at a round trip of 10 ms | The sender asks an unmanaged host for no grant, so nothing announces the VM's location. The receiver dropped the frames until the reply to its refusal | They wait for that reply in the queue for [unknown sources](first-frames.md) |
| The new host's tables lack the relay when the sender's entry changes | 121 of 125 | The new host drained only the listed relay hosts | It also drains a retired old host that its tables still list |

| Option that was not built | Why not |
|---|---|
| The controller starts a relay only once the new host has applied the arrival | It corrects only the first cause, and a host that has lost its session reports no revision |
| A sender announces a location to unmanaged hosts, and waits for the reply | A kernel never replies |

**What remains:**

- While the two hosts disagree on a sender's owner, its broadcasts are not relayed. Their copies are paired only for an unmanaged host, so they could arrive twice.
- A lagging receiver still drops the first frames of a VM that returns to a host which its tables list as a former one. So does a managed receiver whose tables have the VM on an unmanaged host.

**Wrong guess:** a take-over lists the host as managed before its kernel stops sending. The message of ded22c75 says so, but the owner changes first.
A kernel sends as a managed host only toward tables that have missed its hand-back.
