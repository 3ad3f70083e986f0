# A crash of overlayd loses a second of a QEMU guest's frames

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** after SIGKILL and an immediate start, 686 to 927 frames of a Linux guest in QEMU 7.2 are lost, where the manual promised at most 64.

**Cause:** when the socket closes, QEMU reports the link as down, and the guest discards what it sends until the reconnection, 1 s later with `reconnect=1`.

**Failed attempt (821d275, undone):** the device keeper held each session's state and descriptors for 2 to 3 s after a crash, and the next process continued the session.
The script then lost 0 of 4,500 frames. But a request in those seconds could [abort QEMU](kept-connection-aborts-qemu.md), which loses the guest, and a
[paused keeper](paused-keeper-cuts-off-guest.md) kept QEMU from reconnecting.

**What another attempt needs:** a holder that answers every request, so a second backend without queues. Closing the connection once a request has arrived is too late,
and systemd's descriptor store would block QEMU's main loop for as long as `overlayd` cannot start.

**Fix:** the keeper is that backend: see [device-keeper](../device-keeper.md). The script lost 0 of 5,020 frames.

**Test:** `tests/regression/devices/qemu-crash-loses-over-64.py`.
