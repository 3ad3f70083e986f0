# A start right after SIGKILL fails, because the killed process still holds the lock

Status: fixed. Severity 3. Found by a model developer who ran a tester's script on a loaded machine.

**How it showed:** 0.1 s after SIGKILL, a new `overlayd` exited with "another overlayd holds run/lock" (5 of 5 runs at a load average of 80 to 150). The systemd unit is not affected, because systemd waits for the exit.

**Cause:** the start tried the lock once. A killed process with a TAP port owns nftables tables, and closing their socket waits for RCU grace periods (`nft_rcv_nl_event` in the kernel stack). The lock was free 18 to 40 ms after the signal at a load average of 54.

**Wrong guess:** the device keeper, because an older build passed once. The keeper neither inherits nor takes this lock, and the owned tables are older than that build.

**Fix:** a start waits up to 5 s for the lock.

**Failed attempt:** with the wait alone, a start after a handover and a crash failed with "bind UDP: Address already in use" (11 of 11). Linux releases a killed process's files from the highest descriptor down, and the lock's duplicate had a higher number than the inherited sockets. Its number is now reserved before them.

**Cost:** a second `overlayd`, or `overlayd gate`, beside a running one is refused after 5 s instead of at once. An exit that takes longer than 5 s still fails the start.

**Test:** `test_start_waits_for_the_lock_of_an_exiting_process` in `tests/daemon/test_command_line.py`.
