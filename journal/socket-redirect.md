# How a VXLAN packet reaches overlayd on an adopted host

## Problem

The classifier on the uplinks rewrote UDP port 4789 to `vxlan_receive_port`. It runs before IPsec and netfilter, and only on the listed devices. Four failures followed:

| Script | Release 0.4.0 |
|---|---|
| `ipsec-take-over-cuts-off-host` | ESP hides the port from the classifier. `take-over` exits 0, and nothing arrives |
| `late-uplink-drops-vxlan` | 0 of 20 frames after routing moves to another device, and no error |
| `take-over-bypasses-notrack` | 1,000 flows create 978 conntrack entries |
| `nat-reply-to-port-4789-dropped` | A masqueraded flow loses every reply of 8 bytes or more |

The replacement has to run after IPsec and netfilter on any device. It also has to see the payload, because control messages go to `overlayd` while the kernel has the frames.

## Options

The reasons are from the source of Linux 6.1, unless they name a run.

| Option | Outcome |
|---|---|
| `sk_lookup` alone | It sees no payload. GRO also looks the socket up, once in `udp4_gro_receive` and again in `udp_gro_complete`. If the owner changes in between, a merged inner TCP packet is completed as a run of outer datagrams, so tenant payload would be parsed as tunnel headers |
| A rule in an nftables input chain rewrites the port | A flush removes a plain table, and an owned one breaks the reload of a saved ruleset. The inbound IPsec policy would be checked against the wrong port. A stalled `overlayd` would keep taking packets after a forced hand-back |
| `tproxy` | Its lookup has no packet, so the group's program cannot select the worker. It also turns defragmentation on |
| `bpf_sk_assign` in the classifier | It refuses `SO_REUSEPORT` sockets on 6.1, misses ESP and new devices, and `ip_forward` drops a translated packet that has a socket |
| Raw sockets as the receivers | No verified checksums and no UDP GRO, and one clone for each worker |
| A netfilter BPF program arms `sk_lookup` | Exact, but needs Linux 6.4 |
| A raw socket's filter arms `sk_lookup` | **Chosen.** `raw_local_deliver` runs immediately before `udp_rcv` on the same CPU, after the policy check. GRO's lookups find the flag unset, so they always get the kernel's socket |

A wrong guess: newer kernels have a shortcut to the tunnel socket in GRO's first lookup, so `sk_lookup` alone was expected to corrupt packets permanently on 7.3.
A build that redirected every lookup while `overlayd` was the owner passed `uplink-offloads-lose-packets`. Only the race at an owner change remains as an argument, and it was not reproduced.

## What remains of the classifier

The rewrite, the firewall rule for the second port and `take-over`'s test of that rule are gone. The segmenter and the list of uplinks stay:
a UDP socket learns neither the segment size nor an unfinished checksum of an inner packet, and only a tc program can hold a packet or write its arrival epoch.
The list now extends itself, because the filter reports each device on which a packet has no verdict.

The epoch is written before NAT, so it would change a translated flow that looks like VXLAN. The classifier therefore writes it only for sources that the filter has seen.

## Cost

With 300,000 small frames from an unmanaged peer, on a loaded machine, `perf` put 249 of about 7,100 samples of the whole path into the raw socket and the lookup: 0.4 µs per packet.
Geneve packets pay for the raw socket too. No comparison of throughput was made.

## Upgrade

The new process installs its redirect before the old one exits, and replaces the classifier's programs afterwards. Both kinds of packet reach the same sockets.
`upgrade-changes-receive-path` delivered all 17,285 frames from each of two peers in order. A handover back to 0.4.0 lost 155 of 17,936, between the end of the redirect and
the return of the old programs.

## IPsec

ESP in transport mode is now delivered, but passes the classifier unseen, so it is neither held nor given an epoch. In tunnel mode the segmenter's veth pair would drop the packet's
security path, and the policy check would then drop the packet. `take-over` therefore refuses both.

A policy for port 4789 matches neither Geneve nor a raw lane socket. Installing a second policy was rejected: a key daemon's associations have port selectors, and the peer needs the same change.
The uplink drops those packets instead, probes included, so that the existing fallback keeps the lanes on VXLAN.

## `rx-gro-list`

The segmenter's drops have the reason `SKB_BAD_GSO` on Linux 7.3, for a tunnel packet whose inner packets are a GRO list. The failing check was not found. `overlayd` turns the feature off, which is Linux's default,
and reports the segmenter's drops.
