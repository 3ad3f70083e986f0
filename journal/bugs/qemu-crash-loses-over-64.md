# A crash of overlayd loses a second of a QEMU guest's frames

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** after SIGKILL and an immediate start, 686 to 927 frames of a Linux guest in QEMU 7.2 are lost, where the manual promised at most 64.

**Cause:** when the socket closes, QEMU reports the link as down, and the guest discards what it sends until the reconnection, 1 s later with `reconnect=1`.

**Considered, not built:** another process would have to keep the connection open, with the session's state and descriptors.

- systemd's descriptor store has no timeout. While `overlayd` cannot start, QEMU's main loop would then block on its next vhost-user request, where it now sees a disconnection.
- A holder process can time out, and the keeper of TAP devices (src/daemon/device_keeper.h) now is one. It would also need each session's state after every request.
- With either, a crash between a request and its reply must still close the connection, so each request needs a stored mark before it is read.

**Test:** `tests/regression/devices/qemu-crash-loses-over-64.py`, an expected failure.
