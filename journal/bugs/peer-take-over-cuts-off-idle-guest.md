# Peer take over cuts off idle guest

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: an unmanaged host's only guest of a network is idle, and no hypervisor names it (an Incus VM with `hwaddr`, or another hypervisor). After another host's take-over it gets neither broadcasts nor unicast from there, so it cannot answer ARP. No host has an error.

**Likely cause:** Confirmed: only the host's own take-over assigns a placeholder (src/adopt/preconditions.cc:379), and src/adopt/port_reporter.cc:219 reports no problem for a silent port.

**Test:** `tests/regression/cloud/peer-take-over-cuts-off-idle-guest.py`.
