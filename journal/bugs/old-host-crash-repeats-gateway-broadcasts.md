# A crash of a move's old host repeats a local gateway's broadcasts

Status: open. Severity 2. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** `overlayd` of a move's old host is killed before the switch-over, and started after it. The network's gateway runs on that host, and broadcasts from an unlisted address.

**Observed:** The VM gets every broadcast between the crash and its stop twice: from the old bridge, and after the restart on the new host. Broadcasts from a primary, listed or shared address arrive once.

**Cause, from reading the code:** While `overlayd` is down, `find_annotation` in src/bridge/classifier/frames.h gives an unlisted address no index, so the copy in the kept relay lacks the bridge's generation.
The next process cannot tell that the bridge has delivered it (`Pipeline::has_bridge_copy`), and forwards it to the VM's new host. [The similar repeat](old-host-crash-repeats-bridged-broadcasts.md) has annotated frames, and needs the old port to be gone.

**Test:** `tests/regression/record/old-host-crash-repeats-gateway-broadcasts.py`, an expected failure.
