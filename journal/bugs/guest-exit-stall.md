# The worker frees a dead guest's memory, and all other tenants wait for it

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** a vhost-user front end ends without closing its socket first: SIGKILL, the OOM killer, or a crash of QEMU. Its
memory is a memfd, as in docs/qemu.md.

**Observed:** with 4 GiB of resident guest memory, the other tenant's frames stop for 1,040 and 970 ms, and with 8 GiB for 1,720 ms
(3 of 3 runs, real QEMU): about 0.23 s per GiB. By extrapolation, a guest of 16 GiB outlasts the 3 s leases, and one of 32 GiB the 6 s for which
peers hold frames.

**Cause:** `Backend::end_session()` (src/io/vhost/backend.cc:199) destroys the `Session` on the worker thread, under the port's
`mutex_`. `~SharedFile` unmaps and closes the memory file. QEMU has exited, so this is the last reference, and the kernel frees
every page of the guest inside that system call. Other workers that send to the port block on `mutex_` meanwhile.

**Fix:** `~SharedFile` passes its mapping and descriptor to a thread that unmaps 8 MiB at a time and then closes the file. That covers regions and logs, and
a message's unused descriptors go the same way.

**Cost:** a dead guest's memory is freed a little later. With 2,048 files or 32 TiB pending, the caller frees further ones itself.

**Tests:** `tests/regression/devices/guest-exit-stall.py`, and `VhostFaultTest.FreesTheMemoryOfAFrontEndOnAnotherThread`.
