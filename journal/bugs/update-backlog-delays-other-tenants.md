# Update backlog delays other tenants

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** A host has a VM in an unchanging network of 400,000 VMs, and a network on 100 hosts gets 60 changes a second for 30 s. A third tenant's committed `deny` rule is then not enforced for over 60 s, and the delay grows for as long as the changes last. `overlayd status` times out. Updates that change nothing on the host cost the same. At 35,000 VMs an update takes about 3 ms, so the backlog starts only at about 300 changes a second. The controller's pacing covers only networks on over 128 hosts, in a replica with over 600 sessions.

**Likely cause:** Confirmed with `perf`. Each controller message is its own task in an unbounded queue, so `handle_controller_messages` never has a batch (`src/daemon/daemon.cc:209`, `:531`). Each call walks all VMs of the host's networks: `fill_hello` (`src/daemon/membership/host_state.cc:142`), `create_missing_ports` (`src/daemon/port_table.cc:193`), `list_peers` (`src/daemon/adopted/fast_path_monitor.cc:14`).

**Test:** `tests/regression/limits/update-backlog-delays-other-tenants.py`.
