# A `tap` port loses what its guest sends while overlayd restarts

Status: fixed. Severity 2. Found by an independent model tester of the datapath.

**How it showed:** at 1,000 frames/s, each restart lost 150 to 330 frames, and no counter of `overlayd` showed them.

**Cause:** the process had the device's only descriptor. Linux purges the queue when that closes, and drops further frames.

**Fix:** the device keeper holds a duplicate, until the next process fetches it or for 6 s. The tester's script then lost 0 of 4,781 frames in 3 restarts.

A device has only one open file, so the duplicate must not be in anybody's way:

| Case | Handling |
|---|---|
| Release 0.2.0 or 0.3.0 starts | Until 0.5.0, which no longer supports them, the keeper closed its duplicates when a process opened the lock file without having announced itself. 60 of 60 such starts attached at the first attempt, and a late keeper costs one retry of 1 s |
| The runtime directory is emptied | The keeper closes them |
| The VM is removed, and another gets its interface name | `overlayd` waits until the keeper has closed that one |
| The keeper is stopped, as in [paused-keeper-cuts-off-guest](paused-keeper-cuts-off-guest.md) | `overlayd` sends it SIGCONT at a start and at a removal. An earlier release waits for it |

**Cost:** the keeper runs on every host with a `tap` port, with two descriptors for each. After a stop, the device keeps its carrier for about 6 s, and other programs cannot attach to it.

**Tests:** `tests/regression/core/tap-restart-loses-frames.py`.
