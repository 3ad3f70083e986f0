# A restart on another host reorders the frames from a shared address

Status: fixed. Severity 1. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** A VM is shut down and started on another adopted host, while `overlayd` of its former host is paused for 0.9 s. A third host's guest sends to the VM from an address that several VMs list, as a VRRP router does.
A guest of the former host broadcasts. It also happened once without a fault, on a busy machine.

**Observed:** In about one restart of three, the restarted guest gets about 10 frames that were sent before its start, up to 1.3 s late and behind later frames of their flow. Frames from a primary address keep their order.
docs/moves.md promises order for one run of a guest, and all these frames reach the same run.

**Cause:** When the resumed host learned that the VM had left, it forwarded the queued frames of its own guests to the new host. It took every frame from a shared address for one of those, since a local guest lists that address too.

**Fix:** It forwards such a frame only if no VM of another host may use the address. A pulled frame without a named sender also counts as late once any possible sender has a grant.

**Wrong guess:** The second change alone, which reading the code had suggested, left the failure. A trace showed that no such frame was pulled.

**Cost:** If a host misses a move, the queued frames of its own guest from an address that is shared with another host are not forwarded.

The script now starts the guest without the libvirt hook, which waits for the paused host. In that form it reordered 22 frames before the fix.

**Test:** `tests/regression/record/relocation-reorders-shared-address-frames.py`.
