# Frames that a port discarded counted as received by the VM

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** a guest with small buffers got 0 of 100 frames, and `status` showed `received_frames=100` and `received_drops=0`.

**Cause:** `Port::send` consumes a frame that it can never deliver, and had no way to say so. `Port::receive` had none either.

**Fix:** the engine takes a port's discards after each call. Those toward the guest move from `received_frames`, `received_bytes` and `delivered` to
`received_drops`. Those from the guest count in `sent_frames` and `sent_drops`.

**Cost:** one more virtual call per batch.

**Not changed:** `overlayd capture` still shows a frame that the port then discards. `drop_uplink` still repeats the uplink's own counters, because
the example alerts use it; the manual now says so.

**Tests:** `tests/regression/devices/vm-counters-miss-port-drops.py`, `LegacyVhostPortTest.DropsAFrameThatExceedsTheBufferAndKeepsTheBuffer`.
