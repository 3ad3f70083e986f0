# A crash of a move's old host repeats a local gateway's broadcasts

Status: fixed. Severity 2. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** `overlayd` of a move's old host is killed before the switch-over, and started after it. The network's gateway runs on that host, and broadcasts from an unlisted address.

**Observed:** The VM gets every broadcast between the crash and its stop twice: from the old bridge, and after the restart on the new host. Broadcasts from a primary, listed or shared address arrive once.

**Cause:** While `overlayd` was down, the classifier gave an unlisted address no index. The kept relay's copy of a broadcast then had no generation, so the next process could not tell that the bridge had delivered it.

**Fix:** That of [new-host-crash-reorders-gateway-frames](new-host-crash-reorders-gateway-frames.md).

**Test:** `tests/regression/record/old-host-crash-repeats-gateway-broadcasts.py`.
