# The subnet of an unrelated address tripled a routed host's ARP requests

Status: fixed. Severity 3. A regression of [k23-arp-delay-after-partition](k23-arp-delay-after-partition.md), found by rerunning
`unnumbered-uplink --control`, which CI does not run.

**Trigger:** The host's address is on `lo`. The uplink has a /31 address, and a route makes the peers on-link.

**Observed:** `retrans_time_ms` was 100 and `mcast_resolicit` 600, where 300 and 200 are expected.

**Cause:** The request count came from the size of the interface's subnet, as a bound on the hosts that ask for one dead neighbor.
A routed host's peers are not in that subnet, so 1,000 of them could each send three times the intended broadcasts.

**Fix:** Only the interface that has the host's address gets more requests.

**Cost:** A routed host waits up to 300 ms for a next hop that was silent for over 60 s, as in 0.3.0.

**Test:** `ArpQueueTest.SubnetOfAnotherAddressGetsNoMoreRequests`.
