# Removing the package cuts off an adopted host's guests

Status: fixed. Severity 3. An independent model tester of the operator's tools read it in `prerm`.

**Cause:** `prerm` stopped `overlayd` while the classifier still sent it the traffic, and `overlay-adopt` was deleted next.

**Fix:** `prerm` refuses before it changes anything. It cannot hand the host back itself, because that needs an operator's credentials and a
stage up to `switched`. Once `overlayd` is stopped, the removal proceeds. The classifier and the table `bridge overlayd` then stay until a reboot, and keep the
rules between local guests.

**Test:** `tests/regression/operator/removal-cuts-off-adopted-host.sh`, with mocks of `systemctl` and `overlay-adopt`.
