# A vhost-user guest outside overlayd's PID namespace joins the network that reuses its VM's name

Status: fixed on Linux 6.9 and later. Severity 1, with `overlayd` in its own PID namespace only. Found by reading `PortSockets::admit_process`.

**Trigger:** a VM is removed while its guest runs, and a VM of another network gets its name. The guest reconnects, and got 20 of 20 frames of that network.

**Cause:** the runtime record knows a guest by its process ID, and `SO_PEERCRED` gives 0 for such a process.

**Fix:** such a process is known by the inode number of its pidfd (`SO_PEERPIDFD`). Earlier kernels have no unique number, and still admit it.

**Cost:** the end of such a guest while `overlayd` is down goes unnoticed, so its record entry stays until a reboot. For that reason it gets no link when its VM is renamed, as before.

**Test:** `tests/regression/devices/guest-outside-pid-namespace.py`.
