# A pair loses every frame for as long as some paths are dead in both directions, although others work

Status: fixed. Severity 1. Found by an independent model tester of the core.

**How it showed:** with different working source ports in the two directions, 10 of 24 pairs delivered nothing until the fault ended.

**Cause:** a retransmission advanced the request's port, the reply's port and the reply's format by the same count, so it tried 16 of 512 routes.
The path check's echoes returned on their own port's index.

**Fix:** every kind of request now takes the three from a sequence that covers all combinations. That alone needs up to 13 s with one working port each way.
A request therefore says when its sender has heard nothing for 250 ms, and a receiver whose earlier reply was lost answers from all 16 ports.
The path check's last attempt asks for the same.

**Cost:** up to 16 such sweeps a second for each worker. A receiver of release 0.3.0 makes none, so that search is slower.

**Tests:** `tests/datapath/route_search_test.cc` (one working port each way), `tests/regression/core/route-search-lockstep.py`.
