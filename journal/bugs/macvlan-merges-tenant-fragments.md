# The host reassembled fragments of different networks into one datagram

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Symptom:** two guests on macvlan devices above their TAP ports got broadcasts with equal addresses and identification. One received the other
network's bytes, and the other nothing. One tenant's 4 MB of first fragments also stopped all reassembly on the host.

**Cause:** `macvlan_handle_frame` reassembles multicast IPv4 in the lower device's namespace, whose queues ignore the device. With `br_netfilter` and
connection tracking, a bridge does so for all IP fragments.

**Fix:** `FragmentBuffer` holds a port's multicast fragments until their datagram is complete, and writes them unchanged under a process-wide lock, so
the kernel's queue is empty before and after. A handover carries them in the port's export, which older releases ignore. Writing one reassembled frame was
rejected: a bridge would drop it, and a macvlan device in another namespace cannot be detected. For bridges, `notrack` rules exempt the fragments from the
TAP device, and from all ports of a bridge on which the host has no address.

**Cost:** a guest on a device in the host's namespace no longer sees the fragments of a multicast datagram that never completes or has over 512. A port holds
at most 1 MiB and 256 datagrams for 30 s, and loses them in a crash. A stateful firewall on a guest's bridge sees fragments as `untracked`.

**Not covered:** On a bridge that the host uses, what the guest sends is still tracked.
Adopted bridges keep the tracking that they had under kernel VXLAN, because their firewalls depend on it. For receive packet steering, see
[steering-merges-tenant-fragments](steering-merges-tenant-fragments.md).

**Tests:** `tests/regression/devices/macvlan-merges-tenant-fragments.py`, `FragmentIsolationTest`.
