# A take-over reorders received packets before it changes the owner

Status: fixed. It had nothing to do with fragments, which only made the test's bursts long.

**How it showed:** `outer-fragments-lost.py` sends bursts of 48 datagrams through a router with an MTU of 576. With ten cycles in each of three runs, 6 of 30 take-overs and no hand-back
delivered 1 to 8 adjacent datagrams behind the rest of their NAPI batch.

**Wrong guess:** A later fragment passes the closed gate once its first fragment has been released. Holding it too changed nothing: 5 of 30. A capture then showed that the reordered
packets had crossed the uplink only once, so they were neither held nor overlayd's.

**Cause:** Linux queues a clone of every UDP packet on a raw socket from `socket()` until the socket has its filter. `gro_cells_receive()` sends a cloned packet through the CPU's backlog, and the others
through the VXLAN device's GRO cell, which is quicker. A take-over opened two such sockets while the kernel had the traffic: one for the sample of arrivals, and one for the socket redirect.

**Fix:** A raw socket cannot be created with a filter, and a shorter interval would still meet a packet on a busy host. The sample now uses an nftables set in a last input chain.
The redirect needs its raw socket, so overlayd holds the received packets while it opens that. This is a second hold of about 4 ms in each take-over. Afterwards 0 of 30 take-overs reordered.

**Test:** `tests/regression/adoption/outer-fragments-lost.py`.
