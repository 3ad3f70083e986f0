# An adopted host with conntrack reassembles two tenants' IPv4 fragments in one queue

Status: fixed. Severity 2. Found by an independent model tester of clients and connectors.

**How it shows:** the host has `bridge-nf-call-iptables` and a rule that tracks connections. Two tenants' datagrams have the same addresses, protocol and
identification, and their fragments interleave. On Linux 7.3 neither datagram arrives. Kernel VXLAN does the same before the adoption.
On Linux 6.1 it is a leak: [conntrack-leaks-tenant-fragments](conntrack-leaks-tenant-fragments.md), which has the cause.

**Fix:** The same as for the leak. `conntrack-merges-fragments-after-faults.py` adds IPv6, flushes and crashes, and `conntrack-keeps-operator-zones.py` the operator's zones. See [bridge-isolation](../bridge-isolation.md).

**Test:** `tests/regression/adoption/conntrack-merges-tenant-fragments.py`.
