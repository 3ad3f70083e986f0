# A re-added VM can never reach a VM that has moved away and back

Status: fixed. Severity 1. Found by an independent model tester of a whole cluster under load.

**Observed.** A sender whose host missed its removal and addition lost every frame to an unsettled VM that had returned to its
host.

**Cause.** The receiver erased the grant at the removal. The sender kept its route open, and a refusal told nobody.

**Fix.** The grant of a removed source stays until its destination has settled. Refusals repair the sender
([cold-move-back-blackhole](cold-move-back-blackhole.md)), and the added VM has a new epoch
([epoch-reset-blocks-routes](epoch-reset-blocks-routes.md)).

**Cost.** None beyond those.

**Tests.** `tests/regression/record/readded-sender-blackhole.py`, and
`FinishedMoveTest.ASenderThatMissedItsRemovalAndAdditionLosesNoFrame`.
