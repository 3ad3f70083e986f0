# Previous release reverses default flow

Status: fixed. Severity 1. Found by an independent model tester of the rules' fixes. It came with `Phase::kDefaultFlow`; a fleet of release 0.5.0 alone does not have it.

**Trigger:** In a stateful network, only `default allow` has admitted a peer's UDP flow to a VM that may reach that peer. Then the VM's host hands over to release 0.5.0, or the VM migrates to a host of that release and answers. A rule that denies the peer is added.

**Observed:** The peer's datagrams keep passing, as replies: 5 of 5, against 0 of 5 without release 0.5.0.

**Cause:** Release 0.5.0 does not know the phase. In a shared table it reads it as a flow of the VM's own that never expires. In a move it ignores the record, so the VM's next datagram opens the flow.

**Fix:** The phase is deleted. Such a flow is an ordinary accepted one, with a second entry that 0.5.0 never looks up.

**Test:** `AFlowThatTheDefaultAdmitsHasAPhaseThatEveryReleaseKnows` in `tests/policy`. The handover and the move to 0.5.0 were repeated by hand, and passed no denied datagram.
