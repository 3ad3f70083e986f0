# A hung state disk shows no error, stops `state-copy` from following the tables, and blocks handover and exit

Status: fixed. Severity 3. Found by an independent model tester of the core.

**Trigger:** the file system of `STATE` stops answering (`fsfreeze` on a loop device), and the tables then change twice.

**Observed** (3 of 3 runs): after 8 to 14 s `error` is empty with `applied_revision` ahead of `saved_revision`, and nothing is logged. `overlayctl
status` says only "has not confirmed stage". `state-copy` still lists a VM whose `vm remove --wait` exited 0, so a start after a crash
without a controller would serve it again. In one further test every handover attempt failed ("a write of the state file did not finish", exit 4),
and 3 s after SIGTERM the process still forwarded while `overlayd status` failed. No frame was lost (5,904 sent).

**Cause:** `StateFile::save_state` writes the copy and then the disk in one task, and `HostState::start_save` starts none while one is pending.
A pending save has no timeout, so `save_error_` stays empty. `~StateFile` waits for the `std::async` future after the admin server has gone.

**Fix:** once a save has taken 250 ms, the control thread writes each change to the copy itself, and after 5 s the host has an error.
At the exit, forwarding ends before the wait for the save, which keeps the lock.

The handover has [its own entry](hung-disk-blocks-handover.md).

**Cost:** a disk whose saves take over 5 s shows an error meanwhile.

**Test:** `tests/regression/core/hung-disk-goes-unreported.py`, and `tests/daemon/test_controller_stream.py`.
