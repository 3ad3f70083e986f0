# The cost of a broadcast to 5,000 hosts

Most ARP requests are [no longer flooded](address-resolution.md). This is about the other broadcasts. The figures are from one run of `build/tests/bin/measure_broadcast 5000`.

## Other tenants

A broadcast leaves in steps of 8 hosts, between the other ports' batches. The first measurement found calls of 20 ms, but that was its own doing: it sent all copies at one instant of virtual time,
so all their timers expired together. With 100 µs for each step, the longest call is 0.4 to 3.6 ms.

The real stall was elsewhere. Every table update, new port and step of a move first sent the rest of the broadcast in one call, 27 ms at 5,000 hosts without the system calls.
They now send only the copies for the hosts that they concern, which took 0.1 ms. A change of the sender or of its network, a snapshot and a handover still send the rest at once.

## Control packets: the goal of under one for each peer is missed

A lone broadcast to an idle peer still costs 4. Ten a second cost 0.8 each, because they share leases and acknowledgements.

| Option | Control packets for each peer | Why not |
|---|---|---|
| No acknowledgement | 2, or 0 without a lease | P6 has the sender repeat what a dead path or an outage took. A lone frame has no successor that could show its loss, so that takes one packet from each receiver |
| Relays for each rack | About 4 at a low rate | A third host could lose or delay the frame (P7), and reorder it against a direct one (P3) |
| An unsolicited acknowledgement | 3 | A new message, for a quarter |
| The lease request behind the frame, where no stage can close the format | 2, or 1 with the previous row | Possible after `finalize`, and for VXLAN up to `expanded`. It would halve the cost of every sparse pair. It changes the lease protocol and the rules after a reboot, and was not built |
