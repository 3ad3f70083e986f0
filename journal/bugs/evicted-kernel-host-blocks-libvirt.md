# libvirt never starts on a kernel VXLAN host that has left the inventory

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** A host that has joined is evicted while it is unmanaged, either before its adoption or after a hand-back, and then
boots.

**Observed:** `overlayd` logs that the host is not in the inventory, and stays `activating`. `libvirtd.service` and
`multi-user.target` wait for it, so no domain starts.
The host escapes only if the controller takes over 500 ms to refuse it.

**Cause:** `join` enables `overlayd` and installs `adoption.conf`, which orders libvirt after it. Neither a hand-back nor an
eviction undoes that, and `StartSequence::has_usable_state` is false for a host outside the inventory even if the kernel has its
traffic.

**Test:** `tests/regression/operator/evicted-kernel-host-blocks-libvirt.py`. It checks `overlayd` and reads the ordering from the
drop-in. The wait of libvirt itself was seen once, under systemd in QEMU.
