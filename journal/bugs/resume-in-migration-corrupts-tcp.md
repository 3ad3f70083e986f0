# Resume in migration corrupts tcp

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** QEMU starts the rings again during a live migration: after `stop` and `cont`, or with `--restart` after a crash of `overlayd` that outlasts the keeper. The held frames are written without dirty logging. The guest acknowledges 40,000 bytes of TCP, and on the new host its program reads about 39,000 wrong bytes, without any error.

**Likely cause:** QEMU sends `SET_LOG_BASE` after `SET_VRING_KICK`. `Backend::create_queues` (src/io/vhost/backend.cc:247) serves the ring at once, and `log_write` (src/io/vhost/guest_memory.cc:48) has no log, or the one that QEMU freed at the stop. The order is confirmed with strace. A handover, or a crash within the keeper's time, passes.

**Test:** `tests/regression/ports/resume-in-migration-corrupts-tcp.py`.
