# Unfinished packets at a host that is not adopted

A veth pair passes on a kernel's tunnel packets with a partial inner checksum, and without splitting aggregates. An adopted host sends them through `ovsegment0`.
Another host has only its UDP socket, so its guests discarded them.

| Option | Verdict |
|---|---|
| Withhold `kOffloadedPackets` on a virtual link | Not enough: it does nothing for kernel VXLAN senders |
| A classifier and `ovsegment0` on every host | It needs an adopted host's privileges |
| Tell the guest that the checksum is valid | A guest without receive offloads cannot be told, and a corrupt frame would pass |
| **Complete a checksum whose field has the pseudo-header's sum, and split aggregates in the receiver** | Chosen. It costs `vhost-tcp` 1%, within the error of 1.2% |

A complete checksum with that value is computed again with the same result. A wrong one with that value becomes right, which is as likely as an error that the checksum misses.

Completing the checksums alone would have passed the old test, but a TCP aggregate arrives as one datagram of up to 64 KiB, without its segment size. It is split into packets of 1,280 bytes.
The receiver then counts more frames than a fast-path sender has sent. The sender takes an excess for late frames, and finds the last one by its TCP sequence number.
The socket filter could pass the exact size through a map, but it is optional.

A UDP aggregate has its size reported, but like a run of datagrams. [A guest could exploit that](bugs/veth-udp-aggregate-read-as-run.md), so a host on a veth link also withholds `kOffloadedPackets`.
