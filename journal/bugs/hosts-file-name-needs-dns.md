# While DNS is silent, a host cannot join a controller that `/etc/hosts` names

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** the endpoints are names with an IPv4 entry in `/etc/hosts`. The DNS server stops answering, and the controller restarts.

**Observed:** "no answer in time", and the host is still absent after 90 s (215 s in longer runs), with a healthy and reachable controller. A host with an empty disk does not
become live. 8 of 8 runs. **Control** (the server answers NXDOMAIN): it rejoins at once.

**Cause:** `ControllerClient::create_channel` (src/daemon/membership/controller_client.cc) uses `dns:///`, whose resolver, c-ares, waits for DNS although
the hosts file has an IPv4 address, presumably for AAAA. Each attempt makes a new channel, so no address is remembered, and the link timeout cancels the lookup.

**Fix:** c-ares returns the hosts file's address when its query times out. `overlayd` and `overlayctl` alternate a short query timeout with none,
so a slow DNS server still works. The controller's queries for etcd's names time out after 8 s. gRPC's native resolver was rejected: its
lookups cannot be cancelled, and those of other endpoints would queue behind them.

**Cost:** with a DNS server that needs over 250 ms, a host's first attempt fails.

**Test:** `tests/regression/operator/hosts-file-name-needs-dns.py`.
