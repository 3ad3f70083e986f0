# A packet that the underlay duplicates reaches the guest twice

Status: open. Severity 3. Found by an independent model tester of paths.

**How it shows:** the script duplicates one numbered Geneve packet, and the guest gets 101 frames for 100. P6 promises each frame once, and no assumption in
docs/protocol.md excludes a duplicating underlay. The tester also saw one of 20 brief outages lose 36 frames at 0.1% duplicates, which was not traced.

**Cause:** the receiver remembers only the frames that were retransmitted. `ReorderBuffer::admit_packet` delivers any other frame with an earlier number,
which may also be a late original of a skipped gap, or come from a sender whose numbers have begun anew.

**Not tried:** a hash for each recently delivered number. Packets without numbers cannot be told from a guest's identical frames.

**Test:** `tests/regression/adoption/underlay-duplicate-reaches-guest.py`, an expected failure.

**Release 0.5.0:** [loss repair](../loss-repair.md) delivers each number once, so the duplicate reaches only guests of other networks, as with kernel VXLAN. The script shows that by default, and its control now duplicates the packet on a network with `loss_repair`.
