# While DNS is silent, a host cannot join a controller that `/etc/hosts` names

Status: open. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** the endpoints are names with an IPv4 entry in `/etc/hosts`. The DNS server stops answering, and the controller restarts.

**Observed:** "no answer in time", and the host is still absent after 90 s (215 s in longer runs), with a healthy and reachable controller. A host with an empty disk does not
become live. 8 of 8 runs. **Control** (the server answers NXDOMAIN): it rejoins at once.

**Cause:** `ControllerClient::create_channel` (src/daemon/controller_client.cc) uses `dns:///`, whose resolver, c-ares, waits for DNS although
the hosts file has an IPv4 address, presumably for AAAA. Each attempt makes a new channel, so no address is remembered, and the link timeout cancels the lookup.

**Test:** `tests/regression/operator/hosts-file-name-needs-dns.py`, an expected failure.
