# The frames that arrive at once after a delay spike overflow the guest's queue

Status: fixed. Severity 2. Found by a developer, in the script of [delay-spike-stalls-worker](delay-spike-stalls-worker.md).

**How it showed:** a delay of 1 s under 30,000 frames/s of 1,400 bytes ended, and 12,000 to 15,000 frames were lost as `drop_port_overflow`.

**Cause:** a guest that read more slowly than the burst arrived counted as stalled, and stalled guests share 16 MiB.

**Fix:** a guest that has accepted a frame of the last 500 ms from its queue is exempt from that limit. Such queues share 8 times as much.

**Wrong guess:** the uplink's receive queue, which would have needed a window at the sender. It dropped nothing.

**Cost:** under a lasting flood, a fast guest's queue holds up to 500 ms or 128 MiB per worker, instead of 16 MiB.

**Not covered:** a burst that takes the guest over 500 ms, or that overflows the uplink's queue.

**Tests:** `SlowGuest` in `tests/datapath/forwarding_test.cc`, `tests/regression/core/delay-spike-overflows-port.py`.
