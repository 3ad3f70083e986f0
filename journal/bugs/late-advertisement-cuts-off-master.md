# After a VRRP failover in a pause of overlayd, an adopted bridge's guests reach neither owner

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** The remote master's last advertisement and the local backup's announcement came during a pause of 60 ms. A neighbor's frames then reached neither VM until the new master sent again.

**Cause:** overlayd wrote the older advertisement after the bridge had learned the announcement, so the entry led to the VXLAN device while the owner was local. The classifier drops a frame that returns from overlayd to a neighbor of its sender.

**Fix:** `SharedAddressMonitor` compares the two every 50 ms, and removes such an entry, whatever has caused it. Letting the frames return through overlayd was rejected: they would bypass isolated ports and the filters between two guests.

**Cost:** The neighbors lose their frames for up to 50 ms more, and while another process holds the kernel's RTNL lock. With many namespaces being created and deleted, waits of 2.9 s were measured, and 7 of about 700 failovers took over 1 s. The bridge then floods them until the owner sends again. A host whose guests list a shared address has one more timer.

**Test:** `tests/regression/adoption/late-advertisement-cuts-off-master.py` (Extended), and `late-advertisement-keeps-stale-entry.py` beside it.
