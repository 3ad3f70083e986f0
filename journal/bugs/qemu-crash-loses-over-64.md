# A crash of overlayd loses a second of a QEMU guest's frames

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** after SIGKILL and an immediate start, 686 to 927 frames of a Linux guest in QEMU 7.2 are lost, where the manual promised at most 64.

**Cause:** when the socket closes, QEMU reports the link as down, and the guest discards what it sends until the reconnection, 1 s later with `reconnect=1`.

**Fix:** within a second of a session's last request, the device keeper gets a checkpoint with its state and descriptors (src/io/vhost/checkpoint.h).
The backend marks it as obsolete before it reads a request or stops. The next process continues a checkpoint of the same VM and network. The script then lost 0 of 4,500 frames.

**Not chosen:** systemd's descriptor store has no timeout, so QEMU's main loop would block on its next request for as long as `overlayd` cannot start.

**Cost:** a host with a QEMU guest runs the keeper. A request of QEMU waits up to 3 s after a crash, and a restart as 0.3.0 gets the guest that much later.
A crash within a second of a request, such as at the guest's boot, still closes the connection.

**Tests:** `tests/regression/devices/qemu-crash-loses-over-64.py`, `tests/regression/devices/session-survives-crash.py`.
