# K23: after a partition that ended the neighbor entry, frames wait up to 300 ms for ARP

Status: fixed on subnets of up to 256 addresses. Severity 3. Found by an independent model tester of ports and uplinks.

**Trigger:** A partition of 1 s in which the entry is flushed, as a substitute for one of over 60 s. It ends just after an ARP request. Five trials a run.

**Observed:** Medians of 285 to 290 ms, in 3 of 3 runs.

**Cause:** The kernel repeats its request every 300 ms (journal/daemon-arp-queue.md).

**Fix:** A resolution still lasts 900 ms, but has 9 requests on such a subnet and 6 on one of 512 addresses. The waits fell to 62 to 79 ms; with the entry kept they are 5 to 22 ms.

**Cost:** Three times the broadcasts for a dead neighbor. A subnet's total stays within that of 1,024 hosts at 300 ms.

**Remains:** [k23-arp-delay-on-large-subnet](k23-arp-delay-on-large-subnet.md).

**Tests:** `tests/regression/devices/k23-arp-delay-after-partition.py`, `ArpQueueTest.SmallSubnetGetsMoreRequestsWithinTheSameTime`.
