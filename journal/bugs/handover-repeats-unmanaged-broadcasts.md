# A handover of a move's new host delivers an unmanaged host's broadcasts twice

Status: fixed. Severity 2. Found by an independent model tester of adoption. A regression of 06e6edc.

**Observed.** 6 to 23 broadcasts arrived twice in three handovers, while the unmanaged host flooded to both hosts.

**Cause.** The new host paired the direct and the pulled copy of every broadcast in a table that the next process lacked.

**Fix.** Once a host's broadcasts arrive directly and one more pull has ended, the new host discards its pulled ones. That fact is in the runtime
record, so it survives a handover and a crash. The table now serves only that change.

**What remains.** A handover or crash within that one pull can repeat its broadcasts, and so can a handover to release 0.3.0.

**Tests.** `tests/regression/adoption/handover-repeats-unmanaged-broadcasts.py`, and `UnmanagedPeer` in `tests/datapath/unmanaged_peer_test.cc`.
