# Unicast that an unmanaged host floods to both hosts of a move arrives twice

Status: fixed. Severity 2. Suspected by a model tester, and reproduced by a developer.

**Observed.** Without an entry for the VM on the unmanaged host, 200 of 200 frames arrived twice.

**Cause.** The armed port queued its copies of the frames that the guest got on the old host. After the arrival, only broadcasts were paired.

**Fix.** An armed port without its guest refuses an unmanaged host's frames. After the arrival, the new host delivers the first copy of each unicast frame
and discards the other.

**Rejected.** Discarding all pulled unicast once direct frames arrive, as for broadcasts. One address may be flooded while another still goes to the old host.

**Cost.** A hash and a table entry for each such frame until the retirement.

**What remains.** A direct copy that follows the pulled one by over 5 ms, or a restart of the new host between the two, repeats the frame.
So does [a first flood after the arrival](move-repeats-first-flooded-unicast.md).

**Tests.** `tests/regression/adoption/move-repeats-flooded-unicast.py`, `UnmanagedPeer.FloodedUnicastArrivesOnce` and `IdenticalUnicastFrames*`.
