# Restart before link up cuts off legacy guest

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A QEMU 7.2 guest with a legacy device loads its driver while `overlayd` restarts, and brings its interface up afterwards. It has no network from then on, and the host shows no error.

**Likely cause:** `infer_features` (src/io/vhost/virtqueue.cc:128) takes an empty, page-aligned ring for a driver with the 10-byte header, and nothing infers again once buffers appear (src/io/vhost/session.cc:157). Read; the frames count as `drop_spoofed_source`. journal/bugs/qemu-switchover-without-backend.md names it as a cost, and the README does not.

**Test:** `tests/regression/ports/restart-before-link-up-cuts-off-legacy-guest.py`.
