# Reusing a running vhost-user VM's name connects its guest to another tenant's network

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** One `apply` renames blue's `web` to `blue-web`, and red's `web-new` to `web`. Both run on one host. No network, host
or MAC address changes. `vm remove web` and `vm add web --network red` do the same while the old guest still runs: a Linux
guest in QEMU 7.2 received 800 of 800 frames of red that way (1 run).

**Observed:** `apply --wait` exits 0. Blue's guest reconnects to `web.sock`, now a port of red, and receives everything for red's
VM from then on: 810 of 830 frames (3 of 3 runs).

**Cause:** The socket's path is the port's only identity (`PortTable::get_socket_path`, src/daemon/port_table.cc:103).
`DataPlane::apply_changes` (src/daemon/data_plane.cc:112) closes the old session and listens on the same path at once.

**Fix:** The runtime record keeps, for each socket name and guest process (`SO_PEERCRED`), the VM that it reached. That name then leads the
process to no other network, also across restarts. A renamed VM keeps its connection, its socket is renamed, and a link remains under the
old name for as long as the guest runs.

**Not chosen, or wrong at first:** The process's start time, which `ProtectProc=invisible` hides; `kill(pid, 0)` each second ends an entry
instead. The first design of the link let a new guest that meant the name's next VM into the renamed VM's port, so such a port now admits
only its own process.

**Cost:** A running guest whose VM gets another network under the same name must be restarted. A guest outside `overlayd`'s PID namespace
has no process ID there and is not checked.

**Tests:** `tests/regression/tenants/reused-name-joins-other-network.py`, and `tests/daemon/test_port_identity.py`.
