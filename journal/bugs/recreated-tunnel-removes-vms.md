# A recreated VXLAN device removes its bridge's reported VMs

Status: fixed. Severity 1. Found by a review of the known limits.

**How it showed:** On an adopted host, an idle guest with a chosen address then stayed unreachable until it sent.

**Cause:** The agent read only the ports of bridges that had a VXLAN device, and kept a chosen address only in its memory.

**Fix:** It remembers each bridge's VNI, and keeps the address in a mark of the port.

**Test:** `test_idle_guest_keeps_its_vm_while_its_tunnel_is_replaced` in `tests/discovery/test_present_reports.py`.
