# Tenant frames and the host's own stack

## Problem

What a port writes to its TAP device enters the host's receive path. A guest's router advertisement
became another host's default route. The same path let a tenant ARP for the host's addresses and send
UDP to them in a broadcast frame. The lab hid it by turning IPv6 off.

A fix must leave the ways in which a guest attaches: a macvlan device or a bridge above the TAP device,
a tc redirect, a packet socket, or the device moved into the guest's namespace.

| Option | Outcome |
|---|---|
| `disable_ipv6`, `arp_ignore` and `rp_filter` on the device | A list of protocols. IPv4 from 0.0.0.0 passes, and a bridge above the device is not covered. |
| Drop at tc or XDP ingress | Runs before macvlan and the bridge, so the guest gets nothing. |
| Drop in an `inet` prerouting chain | Adds a hook to all of the host's IP traffic, and misses ARP. |
| Set the packet type in tc BPF | Needs `CAP_BPF`. Adding clsact drops packets during a handover from 0.2.0 ([adoption](adoption.md)), and tcx needs Linux 6.6 and follows the device into the guest's namespace. |
| Set the packet type in an nftables netdev chain | Chosen. |

Only the last was built. IPv4, IPv6 and ARP discard `PACKET_OTHERHOST`, while macvlan and the bridge
decide by the destination address and set the type again for the guest. The hook goes away when the
device leaves the namespace.

The table has the owner flag. A persistent one would be removed by the `flush ruleset` that starts
Debian's `nftables.conf`. An owned one lasts as long as the process, which is as long as frames are written.

`StackIsolationTest` fails in all three cases without the rule.

## Limits

A rename of the device, or its return from another namespace, is followed on the kernel's notification. The host's
own packet sockets, such as tcpdump's, still see the frames.
