# libvirt does not start while a rebooted host waits for a controller

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** An adopted host with an unmanaged peer reboots while no controller answers.

**Observed:** `libvirtd.service` and `multi-user.target` wait, and `virsh` hangs. No domain starts, including one that is on no
overlay network. If the controllers or etcd run in such domains, they cannot return.

**Cause:** `overlayd` reports ready only once it forwards, its unit has `TimeoutStartSec=infinity`, and `adoption.conf` orders
libvirt after it. The classifier is attached, and blocks the guests, long before that.

**Fix:** `JobRunningTimeoutSec=30s` ends the start job, but not `overlayd`, so the units that are ordered after it start. The [boot filter](../boot-filter.md) keeps their guests under the rules.
It is in the packaged unit, so hosts with an earlier copy of the drop-in get it too. Without the order, a shutdown would stop `overlayd` before the domains, and the hook
would cancel autostarts in an ordinary boot. An early `READY=1` would make `systemctl start` succeed for a host that forwards nothing.

**Cost:** `systemctl start` and `reload` report a timeout after 30 s, although the operation goes on.

**Test:** `tests/regression/package/waiting-overlayd-blocks-libvirt.py`. It boots Debian 12 under QEMU, and its first run needs
`mmdebstrap` and Debian's mirror.
