# Queue count change in restart reorders

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A guest lowers its queue count and raises it again while `overlayd` restarts. One flow arrives in the order 10-19, 0-9, 20-29.

**Likely cause:** Only the latest change's direction is kept (src/io/vhost/session.cc:333), and it decides the order of all pending frames (src/io/vhost/transmit_queues.cc:18). Read; the observed order is the predicted one.

**Test:** `tests/regression/ports/queue-count-change-in-restart-reorders.py`.
