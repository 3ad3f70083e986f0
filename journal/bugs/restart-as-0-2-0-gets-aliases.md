# A host that restarts as 0.2.0 loses the frames from further addresses

Status: open. No fix is possible for a shared or a gateway's address, and an attempt for others failed. Severity 2. The script loses 100 of 100 frames from a further address.

**Wrong guess:** this was taken for the rest of [restart-as-previous-release-gets-aliases](restart-as-previous-release-gets-aliases.md), to be fixed with 0.2.0's start gate, the file `fenced-until`.

**Measured:** with no frame before the restart and 6 s of waiting after it, no lease of the earlier process exists. Release 0.2.0 then delivers 101 of 101 frames from the
primary address, and drops 100 of 100 from the further one as `drop_unknown_source`. A start gate therefore changes nothing.

**Argument:** 4fbdbdc has no further addresses. Its `Pipeline` drops each frame whose source is no VM's `mac`, with or without an alias. To pass that check, the sender would have to
falsify the guest's source address, or the tables would have to list the address as a VM on one host, which a shared address and a gateway's addresses are not.
docs/inventory.md states the limit.

**Test:** `tests/regression/tenants/restart-as-0-2-0-gets-aliases.py`, an expected failure.

**Review:** an independent model reviewer accepted that for shared and gateway addresses only. An address that one VM lists could be sent to a 0.2.0 host as a VM of its own, with senders omitting the alias.

**Attempt, not kept:** the controller added a VM for each further address of a remote VM to the tables of a 0.2.0 process. Frames sent 6 s after the restart then arrived, 100 of 100.
The script sends at once, and still lost 99 of 99 as `drop_unknown_source`. The likely causes are the aliases under the earlier lease and the stored tables, which lack the added VMs. The attempt also
did not remove those VMs in a delta. One that stayed would let 0.2.0 accept an address with its former owner's tags, and a later release would read it from the state file.
