# While a VM moves from an unmanaged host, that host's other guests get broadcasts twice

Status: fixed. Severity 3. Finding J of the [promise check](../promise-check.md), seed 16.

**Trigger:** A VM moves from an unmanaged host, the move stays open, and a VM of a managed host sends broadcasts.

**Tried:** In a unit test, a settled sender gave the unmanaged host one copy of a broadcast, both before and after the recorded arrival.
That leaves a sender that moves itself, and a bridge that floods the new port's copy back into the tunnel. Neither was tested.

**Confirmed cause, fix and test:** See [unmanaged-move-repeats-bystander-broadcasts](unmanaged-move-repeats-bystander-broadcasts.md).
