# A receiver that is paused with an open gap and then killed loses the frames behind it

Status: within the documented limits, but the simulation reports it. Found by seeds 9335665, 12200938, 12222619 and 13001285, about 1 in 10,000.

**Trace of 9335665:** a crash of the receiver loses one frame, and a partition then blocks its requests. 427 ms into the wait it is paused, and 262 ms later it reboots on an empty disk with the held frames.

In 12222619, the guest stalls during the wait instead, and the crash destroys its queue.

**Why the checker fails:** it lets a crash destroy a held frame for 500 ms, and counts the host's pause toward them. The checker is unchanged.

**Why no fix is possible after a reboot:** any wait behind a gap can be paused, and the successor cannot say whether the frames were delivered. Sending them again could repeat them.

**Second reading:** 9335665, 12200938 and 12222619 each lose a frame in the crash of the host that has it, which the promise allows. In 12200938 the sender had restarted too, so no copy was left.
In 13001285 the receiver reboots 503 ms after it has read the frame. Seed 12221884 was listed here by mistake: its sender had the copy, and [refused to send it](replayed-messages-of-earlier-process.md).

**Test:** `simulation_open_paused_receiver`, an expected failure.

**Release 0.5.0:** only networks with [loss repair](../loss-repair.md) hold frames behind a gap. The seed no longer reaches this state, so `LossRepairTest.RebootOfAPausedReceiverLosesOnlyTheFramesOfItsGap` replaces it.
