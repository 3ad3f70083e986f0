# A real guest in the tests

The guest is Debian's cloud kernel with a BusyBox initramfs that echoes TCP. The client compares every
byte.
The kernel package is unpacked, not installed, to leave the machine's boot loader alone.

- KVM: `/dev/kvm` exists on the development VM, but the guest printed nothing in 20 s. Software
  emulation boots in 3 s, so the tests always use it.
- QEMU 7.2 crashed (a null pointer read) as soon as the driver of a vhost-user device started, and not
  with a TAP backend. `vectors=0`, which avoids MSI-X, ends that.
- The first migration ended in a guest panic with a stale kernel stack. The first suspect was our
  dirty logging, but `overlayd` never writes a stack page. Control experiment without `overlayd`, on a
  TAP backend, 8 migrations a run: 3 of 9 runs failed with 192 MiB, 0 of 9 with 192 MiB + 8 KiB. The
  guess behind that size: QEMU's word-aligned path for the dirty bitmap does not reset the emulator's
  TLB. The guess was not checked in QEMU's source.

libvirt rounds the size up to 1 MiB, so its test had the same fault: 2 of about 35 migrations ended in a silent
guest or a broken stream. With a wrapper that restores the 8 KiB, 0 of 35 did.

One run on a shared machine: the migrations took 1,076 and 838 ms, QEMU reported stops of 10 and
137 ms, and the client had retransmitted 3 segments by the end.

## A test that could not fail

With dirty logging removed from `overlayd`, the TCP migration test still passed 3 of 3 times: a guest
that receives a frame writes to the same pages, so QEMU copies them anyway. A second test keeps the
guest's link down and the migration active while 20 frames arrive, and brings the link up on the new
host. The guest then counts 20 with logging and 0 without, 3 of 3 times each.

The iperf3 test had the same flaw. With the drain disabled it passed 6 of 6 times, because a lane with
full-size frames also waits one round trip for its MTU probe. With a second, evenly paced transfer of
1,000-byte segments it counts 3 or 4 out-of-order segments without the drain, and 0 with it.
