# A migration loses one frame if QEMU does not use vhost-net

Status: open. Severity 2. Found by a developer in the libvirt test.

**How it shows:** of 20 frames for a stopped guest, the first does not follow it. The script uses a real QEMU whose guest is stopped, but plays the new host's guest itself.

**Cause:** QEMU reads one frame from the TAP device before it finds that the guest cannot receive. It keeps that frame in a queue which it does not migrate.
`overlayd` reads back only what is still in the device.

The libvirt test lost two frames in 1 of 12 runs. QEMU's source has a cause for that: `do_vm_stop()` sets the state and then waits for the vCPUs, so a frame can be queued meanwhile.
`net_vm_change_state_handler()` purges it, and QEMU then reads the next. That run did not record which frames were lost. The test now records what QEMU reads, and allows only the loss of its last two
requests, if the guest has not answered them. Allowing any two consecutive frames was rejected in review, because it would hide the loss of the first frame that `overlayd` reads back.
In 12 further runs one lost two frames, and the capture showed that QEMU had read both.

**Not tried:** no change in code. [adoption-bridges.md](../adoption-bridges.md#the-frames-of-a-migrations-downtime) says why copies cannot be matched with what the guest got.

**Test:** `tests/regression/adoption/migration-loses-frame-without-vhost.py`, an expected failure.
