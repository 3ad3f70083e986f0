# Missed arrival cuts off idle vm

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A Proxmox guest with `firewall=1` migrates to a host that has a VM with rules, while its `overlayd` is down or (`--pause`) paused. Afterwards the move stays armed, and the guest gets no frame, not even ARP, until it sends by itself.

**Likely cause:** Read: the port filter drops the announcements on the new firewall bridge (src/io/bridge_port_filter.cc:179), so `has_sent_early` (src/bridge/port_binder.cc:664) finds nothing. Without a firewall bridge and rules, 2 of 2 runs passed. src/controller/discovery/port_step.cc:58 ignores that the old port has gone.

**Test:** `tests/regression/cloud/missed-arrival-cuts-off-idle-vm.py`.
