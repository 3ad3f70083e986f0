# Unmanaged move repeats bystander broadcasts

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** A VM migrates from a kernel VXLAN host to an adopted one, without a fault. Guests of the kernel host that do not move get the broadcasts of the adopted host's guests twice, and the moved VM gets none of those. It lasts until the arrival is recorded: 10 to 30 ms, or 2,827 frames with a controller that is paused for 3 s.

**Cause:** The classifier diverts local broadcasts for the arrived guest. The tables still had that VM on the unmanaged host, so `overlayd` sent the diverted copy there, as a second plain broadcast.

**Fix:** A frame that is diverted for a guest that has arrived in an unordered move goes to the local port.

**Test:** `tests/regression/record/unmanaged-move-repeats-bystander-broadcasts.py`.
