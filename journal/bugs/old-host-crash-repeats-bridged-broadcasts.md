# A crash of a move's old host repeats the broadcasts that its bridge has delivered

Status: fixed. Severity 3. Finding K of the [promise check](../promise-check.md), seed 17.

**Trigger:** The old host's `overlayd` crashes during a move, and the VM's old port is removed before the next process starts.

**Observed:** Broadcasts between the moving VM and the other guests of its old bridge arrived twice.

**Cause (from the code, not traced):** A relayed broadcast's annotation names the ports that have got it from the bridge. The next process clears the removed port's slot
before it reads the relay that the device keeper has kept, and so no longer knows that those frames have been delivered.

**Confirmed cause, fix and test:** See [restarted-old-host-repeats-broadcasts](restarted-old-host-repeats-broadcasts.md).
