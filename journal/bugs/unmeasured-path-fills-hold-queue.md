# An owner change reorders frames on a much slower path if the host's traffic fills the hold queue

Status: open. Severity 2. Found by a developer, as what remains after the fix for [unmeasured-path-reorders-busy-host](unmeasured-path-reorders-busy-host.md).

**How it shows:** with a path of 900 ms that drops TCP, and up to 40,000 other frames/s, 152 of 12,403 frames were reordered.

**Cause:** the hold ends at 16,383 packets. Linux limits its queue to 32,767, and a full queue would lose frames on every host behind a firewall, whether or not a path is slow.

**Not tried:** moving the packets into the command's memory, where they would die with it, or holding only the packets for the peers with an unmeasured path.

**Test:** `tests/regression/adoption/unmeasured-path-fills-hold-queue.py`, an expected failure.
