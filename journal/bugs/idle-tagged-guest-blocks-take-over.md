# An idle guest with tags and a chosen address makes a take-over time out

Status: fixed. Severity 1. Found by an independent model tester of cloud operations, from the code.

**How it showed:** In a network with rules, the guest's forwarding entry had aged out. Its port stayed blocked, and `take-over` exited 1.

**Cause:** `overlayd` needed a frame, although the agent had seen one from that guest.

**Fix:** It takes the agent's mark of a chosen address for that frame, while the port has the same guest.

**Test:** `test_idle_tagged_guest_keeps_its_network_in_a_take_over` in `tests/discovery/test_present_reports.py`.
