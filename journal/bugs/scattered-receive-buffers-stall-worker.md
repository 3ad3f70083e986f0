# Scattered receive buffers stall worker

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A guest with 32 queue pairs offers valid receive buffers that are scattered over untouched pages. Each batch of 64 frames for it delays another tenant by 60 to 110 ms.

**Likely cause:** A long chain pauses only its own queue (src/io/vhost/receive_queue.cc:136 and 140), so `spread_frames` (src/io/vhost/receive_queues.cc:92) takes one on every queue, and such deliveries are not metered (src/datapath/local_ports.cc:194). Read. journal/bugs/scattered-frames-stall-worker.md admits the case of one queue.

**Test:** `tests/regression/ports/scattered-receive-buffers-stall-worker.py`.
