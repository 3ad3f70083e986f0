# A crash of a move's new host reorders a local gateway's frames

Status: fixed. Severity 1. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** `overlayd` of a move's new host is killed before the switch-over, and started after it. The network's gateway runs on that host, and sends to the VM from an unlisted address.
It also happens when the gateway is the VM that moves, to its receiver's host.

**Observed:** About 100 frames at 200 frames/s arrive behind later ones, in every run. Flows from a primary, listed or shared address keep their order, and so does this one through a handover or a pause.

**Cause:** While `overlayd` was down, the classifier gave an unlisted address no index, for the sake of release 0.2.0. It let the bridge deliver such frames after the arrival, past the earlier ones in the kept relay.

**Fix:** The classifier assigns indexes whether or not `overlayd` runs. Every supported release reads them.

**Test:** `tests/regression/record/new-host-crash-reorders-gateway-frames.py`.
