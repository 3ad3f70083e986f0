# A pair loses every frame for as long as some paths are dead in both directions, although others work

Status: open. Severity 1. Found by an independent model tester of the core.

**Trigger:** One underlay fault: some equal-cost paths silently discard packets in each direction, and the working source ports of the
two directions differ. One of two paths is enough: the even ports work from A to B, and the odd ones from B to A.

**Observed:** At `legacy`, 10 of 24 pairs deliver nothing until the end of the fault (15 s): 2 of 8 pairs with 8 of 16 ports working each
way, and 8 of 16 pairs with 4 of 16. Each lost 604 to 759 frames. Half of them deliver for one more lease, so their frames' own path works, and only the lease
cannot be renewed. `overlayctl status` says "no format passes". 3 of 3 runs. At `switched` with 4 of 16 ports, 5 of 16 pairs fail. It
does not need a regular pattern: with a random hash of the 5-tuple and a third or a quarter of the paths working, 4 of 64 pairs
failed (0 of 64 with half).

**Cause:** A retransmission advances the request port and the reply port by the same `miss_count`:
`(get_answered_port() + miss_count) % 16` in `send_lease_request()` (src/protocol/peer_session.cc:416) and
`(reply_port_ + miss_count) % 16` in `make_request()` (:459). Their difference never changes, so only 16 of the 256 combinations
are ever tried, and a poll's copy adds only the difference of 8. `send_from_all_ports()` (:391) tries 16 fixed others, once, unless
the other format answers.

**Test:** `tests/regression/core/route-search-lockstep.py`, an expected failure.
