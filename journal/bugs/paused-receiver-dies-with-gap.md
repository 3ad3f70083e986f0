# A receiver that is paused with an open gap and then killed loses the frames behind it

Status: within the documented limits, but the simulation reports it. Found by seeds 9335665, 12200938, 12221884 and 12222619, about 1 in 10,000.

**Trace of 9335665:** a crash of the receiver loses one frame, and a partition then blocks its requests. 427 ms into the wait it is paused, and 262 ms later it reboots on an empty disk with the held frames.

In 12222619, the guest stalls during the wait instead, and the crash destroys its queue.

**Why the checker fails:** it lets a crash destroy a held frame for 500 ms, and counts the host's pause toward them. The checker is unchanged.

**Why no fix is possible after a reboot:** any wait behind a gap can be paused, and the successor cannot say whether the frames were delivered. Sending them again could repeat them.
