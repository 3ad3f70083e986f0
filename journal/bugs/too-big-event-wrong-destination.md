# A too-big event quotes a broadcast address that the frame did not have

Status: fixed for frames that are refused before they are sent. Severity 3. Found by an independent model tester of tenants' features.

**Observed.** During moves, 1,470 of 3,945 events for an IS-IS group began with ff:ff:ff:ff:ff:ff.

**Cause.** The signal of a directed copy has only its first bytes, and the group address is in the trailer.

**Fix.** `Peer::handle_oversize_frame` has the whole copy, and writes the original addresses into the signal.

The late event for a gateway's copy is [late-event-names-wrong-group](late-event-names-wrong-group.md).

**Cost.** None.

**Tests.** `tests/regression/tenants/too-big-event-wrong-destination.py` and `OversizeCopyTest.EventQuotesTheGroupAddressOfTheTrailer`.
