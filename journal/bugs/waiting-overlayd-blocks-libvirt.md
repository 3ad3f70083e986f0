# libvirt does not start while a rebooted host waits for a controller

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** An adopted host with an unmanaged peer reboots while no controller answers.

**Observed:** `libvirtd.service` and `multi-user.target` wait, and `virsh` hangs. No domain starts, including one that is on no
overlay network. If the controllers or etcd run in such domains, they cannot return.

**Cause:** `overlayd` reports ready only once it forwards, its unit has `TimeoutStartSec=infinity`, and `adoption.conf` orders
libvirt after it. The classifier is attached, and blocks the guests, long before that.

**Test:** `tests/regression/package/waiting-overlayd-blocks-libvirt.py`. It boots Debian 12 under QEMU, and its first run needs
`mmdebstrap` and Debian's mirror.
