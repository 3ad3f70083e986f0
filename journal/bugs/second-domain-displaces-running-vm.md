# In a stateful network, a second domain with a running VM's address takes that VM

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** In a stateful network, a second domain with a running VM's MAC address starts on that VM's host.

**Observed:** The running VM sends and receives nothing, and the second domain gets its frames. Without `stateful`, the second port is blocked and the
VM is unaffected.

**Cause:** `PortReporter::add_port` (src/adopt/port_reporter.cc) reports the second port, with another `guest_id`. `update_vm`
(src/controller/discovery/port_step.cc) then removes the entry, and the port with the higher ifindex gets the new one.

**Fix:** Of several ports with one address, the agent reports the one that has the VM, and names the others in its error.

**Test:** `tests/regression/connectors/second-domain-displaces-running-vm.py`.
