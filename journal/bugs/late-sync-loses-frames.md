# A `nolearning` host that runs no `sync` for 6 s loses its frames for a moved VM

Status: fixed for unicast. Severity 2. Found by a developer, as the limit of [K8's fix](k8-unmanaged-sender-move-loss.md).

**Cause.** The old host passes on an unmanaged host's frames for one interval of `sync`, and is then retired. A host that has not run `sync` still sends to it.

**Fix.** From then on, the old host relays that host's unicast like any frame of its own (`StaleEntryRelay`). The move does not wait. The old host may no longer have the network, so it
remembers only the VM's new host, and masks the addresses so that the new host can check the source. After the first direct frame, the new host discards relayed ones, which could be a flood's copies.

**Measured.** A stream of 2,400 frames with `sync` 10 s after the arrival lost 978 before, and 0 in 3 of 3 runs after.

**Failed attempts.** Relaying only once the old port was gone lost 33 to 52 of them, between the last pull and the retirement. Keeping the network in the old host's tables
was rejected, because the controller sends a network's changes only to its members.

**Cost.** A relayed frame that a direct one overtook [was dropped](relay-drops-overtaken-unicast.md). On the VM's new host, its frames from unmanaged hosts take a lock. Each such move leaves a small entry on both hosts.

**Remains.** [late-sync-loses-broadcasts](late-sync-loses-broadcasts.md).

**Tests.** `tests/regression/adoption/late-sync-loses-frames.py`, `RetiredOldHost` and `UnmanagedPeer.AStreamThroughTheOldHostContinuesAcrossItsRetirement`.
