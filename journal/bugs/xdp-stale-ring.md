# AF_XDP kept packets in the ring of a link that was down, and sent them whenever it returned

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** a bond's member was set down for 10 s. At its return, up to 512 packets from the moment of its failure arrived out of order.

**Cause:** `send()` fails with `ENETDOWN` and consumes no descriptor. `Socket` ignored that and kept filling the ring, where no time limit applies.

**Fix:** at the first such error the socket overwrites the ring's frames with zeros and counts them as `drop_send_failed`. It then takes no more, so that
further packets wait in the transmitter's queue, which has the 1 s limit and moves to the other member. An invalid descriptor
would get no completion, and a filler with the host's source address would teach the switch a backup member's port.

**Cost:** the batch that meets the error is lost even if the link returns at once. The switch discards up to that many frames of zeros.

**Tests:** `KernelUplinkTest.PacketDoesNotWaitForTheLinkBeyondItsLifetime`, `tests/regression/devices/xdp-stale-ring.py`.
