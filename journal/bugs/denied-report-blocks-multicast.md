# With a guest's IGMP querier, an adopted bridge drops multicast that one-way tag rules allow

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** After the first query, a member on another host got 0 of 20 datagrams.

**Cause:** The queries turn snooping on in the sender's bridge. The rules deny the member's reports, so the VXLAN port never joined the group. It was a router port only on a bridge with `mcast_querier`.

**Fix:** overlayd and `sync` make the VXLAN port of every snooping bridge a permanent router port.

**Cost:** Such a bridge sends all multicast to its tunnel, also after a hand-back.

**Test:** `tests/regression/adoption/denied-report-blocks-multicast.py`.
