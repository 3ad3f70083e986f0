# A vhost-user guest outside overlayd's PID namespace joins the network that reuses its VM's name

Status: open. Severity 1, with `overlayd` in its own PID namespace only. Found by reading `PortSockets::admit_process`.

**Trigger:** a VM is removed while its guest runs, and a VM of another network gets its name. The guest reconnects, and got 20 of 20 frames of that network.

**Cause:** the runtime record knows a guest by its process ID, and `SO_PEERCRED` gives 0 for such a process.

**Test:** `tests/regression/devices/guest-outside-pid-namespace.py`, an expected failure.
