# In a network with an IGMP querier, a migrating adopted guest loses the multicast of its downtime

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** 200 of 300 datagrams arrived if the guest repeated its report 20 ms or more after its RARP.

**Cause:** The new bridge had heard no report on the guest's port, so snooping dropped the frames that followed the guest.

**Fix:** overlayd makes an arriving guest's port a permanent router port. The senders' VXLAN ports are such ports since [denied-report-blocks-multicast](denied-report-blocks-multicast.md).

**Cost:** That guest gets all multicast of its network for as long as it has the port.

**Test:** `tests/regression/adoption/snooping-drops-migration-multicast.py`.
