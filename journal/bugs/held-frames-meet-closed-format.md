# Frames of a very slow path are dropped as a format mismatch

Status: open, with no attempt in code. Found by simulation seed 14001053, 1 of 9,200.

**How it shows:** VXLAN has 3.8 s of delay, which exceeds the assumed packet lifetime, and its receiver reboots and then contracts. It reads 8 frames, and counts them as `drop_format_mismatch` 60 to 80 ms later, at a lease request.

**Cause:** not traced. The frames probably waited behind a gap while their format closed.

**Test:** `simulation_open_closed_format`, an expected failure.
