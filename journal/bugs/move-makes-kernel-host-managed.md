# A cold move to an unmanaged host cut a third host off from all of that host's VMs

Status: fixed. Severity 1. Found by an independent model tester, by random operation.

**How it showed:** a sender heard of the move from the old host before its tables had it. 15 s after it got those tables, 0 of 20 frames reached another guest of the unmanaged host.

**Cause:** the sender took the hosts of every move that its tables missed for managed, and waited for a lease from a kernel. The next update omitted the host's unchanged entry, so nothing undid that.
An owner that a lease reply had taught stayed in the same way, if an adoption and a hand-back fell into one update.

**Fix:** a location that is settled, or that a cold move introduced, no longer changes its host's owner. Every owner that a peer has taught expires when the tables reach its revision, and the listed entry applies again.

**What remains:** a move without `--cold` to an unmanaged host looks like an ordered move while the VM's previous or next move is unfinished, as does such a cold move that release 0.3.0 announces.
A sender then holds its frames for that host until it gets its tables. This is from the code.

**Cost:** each worker keeps a copy of the hosts' entries. A sender that missed both an adoption and a cold move to that host learns of the adoption from its next probe, as it does without a move.

**Tests:** `MoveToKernelHost.*`, `MissedAdoption.AnUpdateThatOmitsTheUnchangedEntryRestoresIt`, `tests/regression/adoption/move-makes-kernel-host-managed.py`.
