# A handover during an outage makes delivered frames look too big

Status: fixed. Found by the simulation, as "P5 false suspicion".

**Trigger:** Large frames arrive, the sender is then cut off for 5 s, and the receiver hands over meanwhile.

**Cause:** A handover left out a peer that had sent no request for the time of a lease, and with it the peer's receipts. The successor keeps the
incarnation and the start time, so its empty log claimed that no frame had ever arrived. The sender keeps a frame's headers for 6.5 s,
and reported the delivered frames as possibly too big.

**Wrong guesses:** A regression of the move protocol, and expired receipts. Other changes had only shifted the seeds' timing.

**Fix:** A handover includes a peer for 6.5 s longer after its last request.

**Cost:** Those peers' state is in the handover; not measured.

**Test:** `simulation_receipts_after_handover` (seed 197). Seed 713758 of `simulation_informed_old_host`'s faults showed it too.
