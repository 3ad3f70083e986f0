# Peer take over cuts off idle guest

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: an unmanaged host's only guest of a network is idle, and no hypervisor names it (an Incus VM with `hwaddr`, or another hypervisor). After another host's take-over it gets neither broadcasts nor unicast from there, so it cannot answer ARP. No host has an error.

**Cause:** Only the host's own take-over gave a silent port a placeholder.

**Fix:** The agent gives one to every TAP port that has had no address for 2 s.

**Test:** `tests/regression/cloud/peer-take-over-cuts-off-idle-guest.py`.
