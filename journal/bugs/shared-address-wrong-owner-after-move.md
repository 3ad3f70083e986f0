# Moving an idle VRRP backup off the master's host misdelivers and drops the master's frames

Status: fixed. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** Two VMs on one host list one address. Only the one with the higher `mac` sends from it, with an advertisement every
second. The other is migrated.

**Observed:** In 8 moves at 2,000 frames/s, 1,205 to 1,648 frames for the master went to the backup, and 34 to 137 frames *from* the
master were dropped as `drop_late_after_move` (3 of 3 runs). If the master moves instead, its frames are lost until it next sends
from the address.

**Cause:** `ExtraAddresses::find_sender` (src/datapath/membership/extra_addresses.cc:66) attributes the frames to the first lister that may send
from the host, and pipeline.cc:571 makes it the owner. Frames for the address then follow the backup. Frames from the master are
checked against the backup's grant (pipeline.cc:501), whose lanes belong to its new host.

**Fix:** An alias names the sender ([gateway-tags-for-unknown-vm](gateway-tags-for-unknown-vm.md)), which selects the owner and the grant. For a frame
without one, the receiver prefers a VM that runs on that host and is settled.

**Tests:** `tests/regression/tenants/shared-address-wrong-owner-after-move.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.TheOwnerKeepsItsFramesWhenTheOtherVmMoves`, `Aliases.AnArmedOwnerHidesNoFailoverToItsNextHost`.
