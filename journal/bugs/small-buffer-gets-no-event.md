# A non-IP or multicast frame that exceeds a guest's unmergeable buffers gets no event

Status: fixed. Severity 3. The rest of [small-buffer-gets-no-signal](small-buffer-gets-no-signal.md), which an independent model tester of tenants and guests found.

**Cause:** the port could only answer with ICMP. It had no way to raise an event.

**Fix:** the port reports each such frame, and one whose ICMP reply finds the reply queue full. The receiver's host raises the event, with the sender's name.
A message to the sender's host was rejected: it could be lost, and an unmanaged host or release 0.3.0 could not read it.

**Cost:** a subscriber finds this event on another host than the sender's. IPv6 multicast gets the event, not a packet-too-big.

**Test:** `tests/regression/devices/small-buffer-gets-no-event.py`.
The script first failed for a second reason: it freed the guest's driver, which disconnected before the frame was sent.
