# A fault-free live move loses, or misdelivers, frames for a VRRP address

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger.** Plain use. Two VMs on one host list the same `extra_macs` address. Only the one with the higher `mac` (the master)
ever sends from it, once a second. Either VM migrates, as when an operator separates the pair or evacuates the host.

**Observed,** at 1,000 frames/s, from the migration until the master next sends from the address:

**Cause.** A receiving host cannot tell which of two VMs on one host sent a frame. `ExtraAddresses::find_sender`
(`src/datapath/membership/extra_addresses.cc:66`) guesses the first one, and `src/datapath/pipeline.cc:571` records the guess as the owner.
That is harmless while both are on one host, because that host corrects it. After a move, every other host follows the wrong VM.
K18 is the same guess, but names only the tag rules; K5 needs a timeout.

**Fix:** An alias names the sender ([gateway-tags-for-unknown-vm](gateway-tags-for-unknown-vm.md)), so the owner is no guess. A frame without one that
several VMs can have sent leaves the address without an owner, and all of them get its frames.

**Tests:** `tests/regression/record/shared-address-move-loss.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.TheOwnerKeepsItsFramesWhenTheOtherVmMoves`.
