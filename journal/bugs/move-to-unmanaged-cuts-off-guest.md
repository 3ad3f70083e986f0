# `vm move` to an unmanaged host cuts off the running guest

Status: fixed. Severity 1. Found by an independent model tester.

**Cause.** Nothing on an unmanaged host could report an arrival, so the command relocated the VM at once, before its migration had begun.

**Fix.** The move is armed like one from an unmanaged host, and the new host's [agent](../agent.md) reports the guest's first frame. Without a connected agent the
command is refused, and names `--cold`. An `apply` still relocates at once, since a file cannot say that a migration is over in any other way.

**Tests.** `tests/regression/platforms/move-to-unmanaged-cuts-off-guest.sh` for the refusal, `tests/regression/adoption/agent-reports-arrival.py` for the move.
