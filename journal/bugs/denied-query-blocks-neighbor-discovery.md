# With a guest's MLD querier, tag rules break neighbor discovery between guests that may talk

Status: fixed. Severity 2. A lead of an independent model tester of the kernel connectors.

**How it showed:** Once the bridge's memberships had expired, a client could not resolve the IPv6 address of its neighbor.

**Cause:** The bridge heard the queries and snooped, but the rules denied them to the other guests, which therefore did not repeat their reports.

**Fix:** In a network with tag rules, overlayd makes each guest's port on a snooping bridge a permanent router port.

**Cost:** Those guests get all multicast that the rules allow, also after a hand-back.

**Test:** `tests/regression/adoption/denied-query-blocks-neighbor-discovery.py`.
