# An AF_XDP host cannot start after a crash while its state disk hangs

Status: fixed. Severity 3. A gap in the fix of [hung-disk-blocks-handover](hung-disk-blocks-handover.md). Found by an independent model tester of ports and uplinks.

**Observed:** the new process exited with `bind AF_XDP socket to queue 0: Device or resource busy`, in 3 of 3 runs.

**Cause:** the thread that waits for the disk outlives its process and keeps the address space. Its mappings of the rings keep the AF_XDP sockets bound.

**Fix:** on such a host, a child process writes the state file. It inherits the save's lock, so no later save can precede it. If it fails, the thread
repeats the write, which yields the error message.

**Cost:** each save on an AF_XDP host starts a process, which takes about 20 ms. With other uplinks, the waiting thread still keeps the mappings of guests' memory until the disk answers.

**Test:** `tests/regression/devices/hung-disk-blocks-xdp-restart.py`.
