# A crash of a move's old or new host reorders an unmanaged sender's frames

Status: fixed. Severity 3. Finding I of the [promise check](../promise-check.md), seeds 14, 7001 and 7004.

**Trigger:** `overlayd` crashes on either host of a move, while an unmanaged host sends to the VM.

**Probable cause:** The new host orders such frames [by timing](../../docs/moves.md#unmanaged-hosts). Direct frames wait for one pull, and it takes the answer as proof that the old host has no earlier frame.
An adopted host's kernel keeps frames across a crash, and its next process may read them after that answer. A new host also forgets in a crash which senders' unicast has come directly.

**Tried:** In a unit test, each host restarted once within a stream of 125 frames, with 20 ms from the old host to the new one. The old host's restart lost 4 frames, and none was reordered.

**Confirmed cause, fix and test:** See [stalled-old-host-reorders-unmanaged-frames](stalled-old-host-reorders-unmanaged-frames.md).
