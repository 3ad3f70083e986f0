# On Linux 6.1, an adopted host with conntrack gives one tenant another's fragment

Status: fixed. Severity 1. Found by a developer who ran [conntrack-merges-tenant-fragments](conntrack-merges-tenant-fragments.md) on Debian 12's kernel.

**How it shows:** one tenant's guest gets a datagram with 800 bytes of its own and 800 of the other tenant, whose guest gets nothing. Kernel VXLAN does the same.

**Cause:** `br_netfilter` passes bridged IPv4 to conntrack's reassembly, whose queues ignore the bridge. The `notrack` rules of
[macvlan-merges-tenant-fragments](macvlan-merges-tenant-fragments.md) leave out adopted bridges, because their firewalls depend on the tracking.

**Not tried:**

| Option | Obstacle |
|---|---|
| `notrack` for fragments | A stateful firewall would drop every fragmented datagram |
| A conntrack zone for each bridge, set before the reassembly | It would replace the operator's zones, and separate flows from their existing entries |
| Writing each datagram's fragments together under a lock, as for `tap` ports | The fragments of local guests do not pass `overlayd` |

A host with `net.bridge.bridge-nf-call-iptables=0` does not reassemble bridged IPv4.

**Fix:** A fragment's addresses carry a secret mask of its bridge during the reassembly. It needs no zone. See [bridge-isolation](../bridge-isolation.md).

**Test:** `tests/regression/adoption/conntrack-leaks-tenant-fragments.py`. It boots Debian's kernel in QEMU.
