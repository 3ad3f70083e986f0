# A second domain with a running VM's address replaces that VM's tags

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** In a network with `libvirt_tags`, a second domain with a running VM's MAC address and other tags starts on that VM's host, as a clone
does.

**Observed:** The second port is blocked, but the entry gets the second domain's tags. The running VM then passes the rules that deny its own tags.
The real libvirtd gives the same entry.

**Cause:** `PortReporter::add_port` (src/adopt/port_reporter.cc) reports the last port with an assigned address, while `identify_ports` keeps the port
that has the VM. `PortBinder::bind_network` does not compare the tag mark of a port that keeps its guest.

**Fix:** Of several ports with one address, the agent reports the one that has the VM, and names the others in its error.

**Test:** `tests/regression/connectors/second-domain-changes-tags.py`.
