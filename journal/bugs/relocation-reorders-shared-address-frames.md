# A restart on another host reorders the frames from a shared address

Status: open. Severity 1. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** A VM is shut down and started on another adopted host, while `overlayd` of its former host is paused for 0.9 s. A third host's guest sends to the VM from an address that several VMs list, as a VRRP router does.
A guest of the former host broadcasts. It also happened once without a fault, on a busy machine.

**Observed:** In about one restart of three, the restarted guest gets about 10 frames that were sent before its start, up to 1.3 s late and behind later frames of their flow. Frames from a primary address keep their order.
docs/moves.md promises order for one run of a guest, and all these frames reach the same run.

**Cause, from reading the code:** The former host retains the frames in the port's queue, which have no sender. Its guest's request for a grant makes the new host pull them.
For a frame without a sender, `Arrival::is_late` in src/datapath/migration/arrival.cc discards it only if all VMs that list its source address have a grant. The real sender has one, and another of those VMs has none.

**Test:** `tests/regression/record/relocation-reorders-shared-address-frames.py`, an expected failure that depends on a race.
