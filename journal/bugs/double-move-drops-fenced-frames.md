# Frames that an outage took are dropped if both their VMs move before it ends

Status: open. Severity 3. Found by the simulation, in one of 5,000 seeds with `--check-resend`. No fix has been attempted.

**Trigger:** the underlay drops a frame in an outage. Its source VM moves away, and a fence then returns the frame to the old host's backlog. The destination VM moves too before the outage ends.

**Cause (from a trace and the code):** the second move takes the frame out of the backlog to route it again. A departed port whose pull has started gets no route, so `MovingPort::hold_frame` counts it in `drop_late_after_move`.
Kernel VXLAN would have lost the frame in the outage.

**Next step:** the new host would have to pull such frames in a further round, before it sends the lane's later ones.

**Test:** `simulation_open_double_move_loss`, an expected failure. The traced seed, 1043 at commit d65ec8f6, has shifted. The test searches for any loss in a move under those faults, and the seed that it finds (1913) is not traced.
