# Receive queues that were added under a running AF_XDP uplink lost frames

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** after `ethtool -L eth0 rx 4`, three quarters of an unmanaged host's flows were lost, with no error or counter.

**Cause:** a queue without an AF_XDP socket passes its packets to the kernel, which had no socket on the tunnel ports.

**Fix:** the fallback sockets of [xdp-outer-fragments](xdp-outer-fragments.md) receive them. Reopening the adapter would have lost frames for up to a
second. If the kernel lacks the host's address, or another program has the port, `status` asks for a restart. The uplink now also
follows a change of the interface's MAC address.

**Cost:** the added queues take the kernel's slower path until the next restart.

**Tests:** `tests/regression/devices/xdp-added-queues.py`, `KernelUplinkTest.FollowsAChangeOfTheMacAddress`.
