# A `tap` port loses the frames of a move's downtime

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Cause.** `overlayd` holds the TAP device's file, and the guest uses its network side. A write to the file succeeds whether or not
anything reads the frame there, so the old host has no queue to pass on.

**Why no fix is known.** The old host could keep copies, but would have to know the last frame that the guest took. In the test, the
guest closes a packet socket, which changes nothing about the device. The old host sees the same as for a guest that reads every frame
and then migrates without downtime. Sending the copies repeats frames in one case, and not sending them loses frames in the other.
A guest that holds a TAP file of its own has a queue that can be read back, which is what an adopted port does.

**Review.** A second developer confirms the argument for the script's guest. Polling for packet sockets, macvlan devices or the device's drop
counters would only shorten the loss: a frame that arrives between the guest's last read and its exit counts as delivered everywhere.
The argument does not hold if the guest's manager tells the port. With `ip link set DEVICE down` 50 ms before the guest stops, writes fail,
the frames wait and move, and the same script lost 0 of about 1,800 frames in 3 of 3 runs. docs/moves.md now says so.

**Test:** `tests/regression/record/k3-tap-move-downtime.py`, an expected failure.
