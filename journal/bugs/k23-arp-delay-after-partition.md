# K23: after a partition that ended the neighbor entry, frames wait up to 300 ms for ARP

Status: open. Severity 3. Found by an independent model tester of ports and uplinks.

**Trigger:** A partition of 1 s in which the entry is flushed, as a substitute for one of over 60 s. It ends just after an ARP request. Five trials a run.

**Observed:** Medians of 285 to 290 ms, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** The kernel repeats its request every 300 ms (journal/daemon-arp-queue.md, Still open).

**Not fixed:** A partition in the fabric ends without a signal, so only more requests shorten the wait. That journal lists three ways, none built: two flood the
segment while a host is dead, and one keeps dead gateways in use.

**Test:** `tests/regression/devices/k23-arp-delay-after-partition.py`, an expected failure.
