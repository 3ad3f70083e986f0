# Reusing a running vhost-user VM's name connects its guest to another tenant's network

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** One `apply` renames blue's `web` to `blue-web`, and red's `web-new` to `web`. Both run on one host. No network, host
or MAC address changes. `vm remove web` and `vm add web --network red` do the same while the old guest still runs: a Linux
guest in QEMU 7.2 received 800 of 800 frames of red that way (1 run).

**Observed:** `apply --wait` exits 0. Blue's guest reconnects to `web.sock`, now a port of red, and receives everything for red's
VM from then on: 810 of 830 frames (3 of 3 runs).

**Cause:** The socket's path is the port's only identity (`PortTable::get_socket_path`, src/daemon/port_table.cc:103).
`DataPlane::apply_changes` (src/daemon/data_plane.cc:112) closes the old session and listens on the same path at once.

**Test:** `tests/regression/tenants/reused-name-joins-other-network.py`, an expected failure.
