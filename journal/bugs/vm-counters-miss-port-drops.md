# Frames that a vhost-user port discards count as received by the VM

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** a guest without `MRG_RXBUF` offers 1,530-byte buffers, as Linux does at MTU 1500, and a peer sends 1,550-byte frames.

**Observed** in 3 of 3 runs: the guest gets 0 of 100 frames, and `status` shows `received_frames=100`, `received_drops=0` and
`delivered=100`. Only the host-wide `drop_buffer_too_small` has them, and it names no VM. The sender gets no too-big signal.

**Cause:** `ReceiveQueue::reserve_chains` (src/io/vhost/receive_queue.cc:93) returns a scratch buffer for a frame that it discards,
so `Port::send` reports it as sent, and `LocalPorts::send_frames` counts it and passes it to `overlayd capture`.

**Test:** `tests/regression/devices/vm-counters-miss-port-drops.py`, an expected failure.
