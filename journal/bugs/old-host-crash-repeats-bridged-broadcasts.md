# A crash of a move's old host repeats the broadcasts that its bridge has delivered

Status: open. Severity 3. Finding K of the [promise check](../promise-check.md), seed 17.

**Trigger:** The old host's `overlayd` crashes during a move, and the VM's old port is removed before the next process starts.

**Observed:** Broadcasts between the moving VM and the other guests of its old bridge arrived twice.

**Cause (from the code, not traced):** A relayed broadcast's annotation names the ports that have got it from the bridge. The next process clears the removed port's slot
before it reads the relay that the device keeper has kept, and so no longer knows that those frames have been delivered.

**Not tried:** Keeping the slot until the kept relay has been read to its end.

**Test:** None. It needs the classifier and the device keeper, which the unit tests lack.
