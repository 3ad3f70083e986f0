# Restart overflows relay

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest sends 40,000 frames/s, and one is a fragment, while `overlayd` restarts in 0.85 s. About 7,620 frames that the process never read are lost, as `drop_no_adopted_port`. A pause loses them without a counter.

**Likely cause:** One punt blocks the route, and the relay holds 16,384 frames (src/bridge/port_binder.cc:24; src/bridge/fast_path/transmit.h:167, 172). Confirmed by the count.

**Test:** `tests/regression/fast_path/restart-overflows-relay.py`.
