# An upgrade from 0.4.0 gives a guest other tenants' frames

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A host hands over from release 0.4.0 while a peer still runs it, and its uplink has GRO, as any NIC does. A guest of that peer sends UDP frames whose IP length covers a second tunnel packet. Its other VM then receives another tenant's headers and payload (4 to 28 frames in one upgrade), and that tenant loses those frames. It needs neither kernel VXLAN nor a link that passes aggregates on.

**Cause:** the receiver told a run from an inner aggregate by the second tunnel header. Release 0.4.0 numbers its frames in a byte that it compared, so a real run was split by a guest's lengths.

**Fix:** the link and the source port decide, and a message from a lane's port is always a run. See [the framing of a merged message](../message-framing.md).

**Test:** `tests/regression/ports/upgrade-leaks-frames-of-a-run.py`. `FrameWhoseLengthsCoverARunDoesNotTakeTheNextDatagram`.
