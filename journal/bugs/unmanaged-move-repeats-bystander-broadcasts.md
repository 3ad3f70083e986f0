# Unmanaged move repeats bystander broadcasts

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** A VM migrates from a kernel VXLAN host to an adopted one, without a fault. Guests of the kernel host that do not move get the broadcasts of the adopted host's guests twice, and the moved VM gets none of those. It lasts until the arrival is recorded: 10 to 30 ms, or 2,827 frames with a controller that is paused for 3 s.

**Likely cause:** Read, and the paused controller agrees. The classifier diverts the local broadcast for the arrived guest (src/bridge/classifier/guest_port.h:182). The tables still have that VM on the unmanaged host, so src/datapath/adopted/pipeline_bridges.cc:72 and src/datapath/pipeline_transmit.cc:292 send that host a second, plain broadcast.

**Test:** `tests/regression/record/unmanaged-move-repeats-bystander-broadcasts.py`.
