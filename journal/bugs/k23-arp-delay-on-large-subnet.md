# K23 on a subnet of 1,024 addresses or more

Status: open. Severity 3. The rest of [k23-arp-delay-after-partition](k23-arp-delay-after-partition.md), with a median of 295 ms. A host whose address is on `lo` has it too.

**Why it stays:** A partition in the fabric ends without a signal, so the wait is the interval of the requests. A sender cannot tell a partition from a dead host, for which
every host of the subnet asks. At 100 ms, 1,000 hosts would each receive 10,000 broadcasts a second. An operator who accepts that can raise `mcast_solicit`, and the interval follows.

**Test:** `tests/regression/devices/k23-arp-delay-on-large-subnet.py`, an expected failure.
