# A guest that resumes during its migration reads wrong bytes afterwards

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** QEMU starts the rings again during a live migration: after `stop` and `cont`, or with `--restart` after a crash of `overlayd` that outlasts the keeper. The held frames are written without dirty logging. The guest acknowledges 40,000 bytes of TCP, and on the new host its program reads about 39,000 wrong bytes, without any error.

**Cause:** QEMU's `vhost_dev_start` sends `SET_LOG_BASE` after it has started the rings. The backend wrote the held frames in between, with no log or with the one that QEMU had freed at the stop.

**Fix:** a session drops its log when its last ring stops. With `VHOST_F_LOG_ALL` and no log, no ring is read or written. That covers every start of the rings: a resume, a reset, `set_link` and a reconnection.

**Test:** `tests/regression/ports/resume-in-migration-corrupts-tcp.py`.
