# Relay overflow is not counted

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** Frames that the classifier passes to the slow path overflow the relay's 16,384 frames during a stall of 0.15 s, or in a plain broadcast flood. They are dropped, and no counter of the host or the VM changes: 8,617 of 25,000 frames in the script, 456,571 in a flood. Frames that are not IP are counted as `drop_no_adopted_port` instead.

**Likely cause:** Read, and consistent with the relay device's own drop count. `src/bridge/fast_path/transmit.h:172` ignores the result of `send_clone`, and `src/bridge/classifier/common.h:100` redirects without a count. `transmit.h:160` has the wrong reason.

**Test:** `tests/regression/limits/relay-overflow-is-not-counted.py`.
