# A restart of a move's new host repeats an unmanaged host's broadcasts

Status: fixed. Severity 2. Suspected by a model tester. Shown in virtual time only: it needs a direct path that is slower than the restart.

**Cause.** The table that pairs a pulled broadcast with its direct copy was only in memory.

**Fix.** The new host records the hashes of the last 500 ms, at most 1,024 for a VM, before it delivers the pulled copies. The next process loads them.

**Cost.** One record write for each pulled batch that has such broadcasts, until the first direct one arrives.

**What remains.** A direct copy that lags by over 500 ms arrives twice.

**Test.** `UnmanagedPeer.ARestartBetweenABroadcastsTwoCopiesDoesNotRepeatIt`.
