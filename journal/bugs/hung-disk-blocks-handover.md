# A hung state disk blocks a handover

Status: fixed. Severity 3. Found by an independent model tester of the core.

**Observed:** with the state's file system frozen, the new process exited 4: "a write of the state file did not finish".

**Cause:** the old process waited for its save, which could otherwise replace a newer one. It also cannot end while a thread waits for the disk, and kept all its descriptors.

**Fix:** a save holds a lock on the runtime directory, so the new process's saves follow it. The thread that writes has a descriptor table
of its own, so the old process's sockets and devices close at its exit. The handover goes on once a save has taken 250 ms.

**Cost:** the old process and its memory remain until the disk answers. A handover to 0.3.0, which takes no lock, is still refused. If the new process
fails just after its commit, the old one restarts only once the disk answers.

**Tests:** `tests/regression/core/hung-disk-blocks-handover.py`, and `test_handover_does_not_wait_for_a_hung_save` in `tests/daemon/test_controller_stream.py`.
