# Outer fragments on an adopted host

**Loss.** The classifier sent only the first fragment of a VXLAN packet through the segmenter or the hold of an owner change.
Linux discards a datagram if over 64 fragments from its source arrive between two of its own (`ipfrag_max_dist`).
Behind a router with an MTU of 576, bursts of 48 datagrams lost 88% (2,055 of 16,560 arrived), in 0.4.0 too. Kernel VXLAN lost none.

| Option | Result |
|---|---|
| Set `ipfrag_max_dist` to 0 | Rejected. It removes the host's guard against wrong reassembly |
| Let fragments skip the segmenter | Rejected. They would overtake the whole packets of their flow |
| Divert every UDP fragment | Rejected. It reorders the host's own flows, and those of a peer whose first fragments take no detour |
| Record the first fragment's detour by source and identification | Chosen. Fragments that arrive before their first one still take no detour |

**Order.** With the loss gone, the same test showed reordering during each take-over. The first guess, the release of the hold, was wrong:
it lasted 250 ms, while the kernel was the owner. The sample of arriving packets queued a clone of each on a raw socket, and `gro_cells_receive`
passes a cloned packet to `netif_rx`. Trimming the clone copies a reassembled packet, so only small packets took that queue.
The sample is now a filter that writes to a map. Packets can still be cloned in the microseconds before the filter is attached.
