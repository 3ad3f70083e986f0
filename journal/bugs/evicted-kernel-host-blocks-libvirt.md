# libvirt never starts on a kernel VXLAN host that has left the inventory

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** A host that has joined is evicted while it is unmanaged, either before its adoption or after a hand-back, and then
boots.

**Observed:** `overlayd` logs that the host is not in the inventory, and stays `activating`. `libvirtd.service` and
`multi-user.target` wait for it, so no domain starts.
The host escapes only if the controller takes over 500 ms to refuse it.

**Cause:** `join` enables `overlayd` and installs `adoption.conf`, which orders libvirt after it. Neither a hand-back nor an
eviction undoes that, and `StartSequence::has_usable_state` is false for a host outside the inventory even if the kernel has its
traffic.

**Fix:** That of [waiting-overlayd-blocks-libvirt](waiting-overlayd-blocks-libvirt.md). Such a host starts libvirt 30 s late until its `overlayd` is disabled.

**Test:** `tests/regression/package/evicted-kernel-host-blocks-libvirt.py`, under systemd in QEMU. It replaces a script that only looked for the order in the drop-in.
