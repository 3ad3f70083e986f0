# The package can be removed from an adopted host while overlayd waits for a controller

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `dpkg --remove overlay` runs on an adopted host whose `overlayd` is not ready yet.

**Observed:** The removal succeeds. The classifier and the table `bridge overlayd` stay, so the guests stay cut off when the
controller returns, and `overlay-adopt hand-back` is gone.

**Cause:** `packaging/debian/prerm` tests `systemctl is-active`, which fails for the state `activating`.

**Fix:** `prerm` refuses the removal from an adopted host in every state of the unit but `inactive`. `tests/regression/operator/removal-cuts-off-adopted-host.sh` checks each state with mocks.

**Test:** `tests/regression/package/removal-accepted-while-overlayd-starts.py`. It boots Debian 12 under QEMU, and its first run
needs `mmdebstrap` and Debian's mirror.
