# An armed `tap` guest cannot send to a VM that moves, for as long as its planned host is dead

Status: fixed. Severity 1. Found by an independent model tester of tenants' features, and by another of a whole cluster under
load.

**Observed.** While the planned host of an armed `tap` VM was dead, none of its frames reached a VM that had moved since.

**Cause.** A renewed route opens only once the guest is known not to have left, and for a `tap` port only the planned host could
say so.

**Fix.** The old host reads the port empty after a renewal. A frame that follows was written after the renewal, and confirms it. A
timeout that opens the route was rejected, because it could send a departed guest's old frames after its new ones. If the guest
sends nothing more, the frames that it had sent before the renewal time out after 6 s.

**Cost.** None measured.

**Tests.** `tests/regression/tenants/armed-tap-waits-for-dead-host.py`, and
`MoveTest.ATapGuestWhoseNextHostIsDeadReachesAVmThatMoves`.
