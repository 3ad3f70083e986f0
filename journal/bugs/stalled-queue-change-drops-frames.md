# A slow change of a port's queue length loses and reorders its guest's frames

Status: fixed, except for [a stopped process](stopped-queue-change-reorders-frames.md). Severity 2. Found by a developer's lab test of a migration with shared addresses.

**Observed:** In 1 of 10 runs at a load average of 100, all 18 flows to the migrating VM lost about 255 rounds, and had 5 reordered.

**Cause:** `PortQueues` holds a port's frames in a TAP device while it changes the port's queue length, which waits for the RTNL lock.
That device had room for 8,192 frames, and after 2 s later frames overtook the held ones. With the control thread delayed at that step, 8,192 of 12,000 frames
arrived, and frames 20 to 24 came before 0 to 19. That matches the lab's failure, which was not itself traced.

**First attempt:** A queue of 32,767 frames alone. `adopt_migration_delivers_the_frames_of_further_addresses` then failed at a load average of 140, with reordering and no loss.

**Fix:** That queue, and a thread that renews the hold's deadline until the queue is half full. The release's 500 ms timeout restarts with each frame of the initial backlog.

**Cost:** One thread for each change. The guest's frames wait for as long as the change does. More than 32,767 frames in one hold still overflow.

**Tests (Extended):** `stalled-queue-change-drops-frames.py` and `stalled-queue-change-reorders-frames.py` in `tests/regression/adoption`,
and `adopt_migration_delivers_the_frames_of_shared_addresses`. The release's timeout has no test.
