# A migration that starts within 3 s after a crash of overlayd aborts QEMU

Status: fixed. Severity 1. A regression of 821d275, never released. Found by an independent model tester of ports and uplinks.

**Observed:** QEMU 7.2 ended with SIGABRT after `vhost_set_log_base failed`, in 4 of 4 runs.

**Cause:** the device keeper held the connection, answered nothing, and closed it at its timeout. In QEMU's hw/virtio/vhost.c, `vhost_log_global_start` and
`vhost_log_global_stop` call `abort()` if a request fails while the device counts as started. It counts as started until QEMU's main loop has seen the hangup.

**Fix:** in 0.4.0 the keeper held no vhost-user connection. It now [answers every request](../device-keeper.md). By QEMU's source, a crash in the instant of such a request still aborts it, as with any backend.

**Tests:** `tests/regression/devices/kept-connection-aborts-qemu.py`, `tests/regression/devices/crash-leaves-request-unanswered.py`.
