# The package's `postinst` hangs while etcd is down, and `overlayd` is not handed over

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools, in a Debian 12 guest.

**Cause:** `systemctl try-restart` waits for the controller, which is ready only once etcd has answered. An `overlayd` that was
not live yet also kept the old binary without a message.

**Fix:** the restart has `--no-block`, and an `overlayd` that is still starting is named in a message.

**Cost:** the installation no longer waits for the controller, or fails with it.

**Test:** `tests/regression/operator/postinst-hangs-without-etcd.sh`, with a mock of `systemctl`. The fix was not run under systemd.
