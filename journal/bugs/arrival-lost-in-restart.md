# A VM that arrives while its new host's overlayd restarts stays unreachable until it sends by itself

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** the new host's overlayd is killed and is down for about 1 s, during which the migrated guest sends its five announcements, at
QEMU's intervals. The guest is an idle server, which sends only in reply.

**Cause:** the classifier records the arrival (`kArrived`, src/bridge/steering.bpf.cc:297), and the next process makes the guest a resident
(src/bridge/port_binder.cc:288-301). But the engine learns of an arrival only from a frame in the relay (src/datapath/pipeline.cc:207),
because a relay's `get_guest_state` is always `kUnknown` (src/io/tap/port.cc:72), and the relay had no reader.

**Test:** `tests/regression/adoption/arrival-lost-in-restart.py`, an expected failure.
