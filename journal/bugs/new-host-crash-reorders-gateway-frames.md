# A crash of a move's new host reorders a local gateway's frames

Status: open. Severity 1. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** `overlayd` of a move's new host is killed before the switch-over, and started after it. The network's gateway runs on that host, and sends to the VM from an unlisted address.
It also happens when the gateway is the VM that moves, to its receiver's host.

**Observed:** About 100 frames at 200 frames/s arrive behind later ones, in every run. Flows from a primary, listed or shared address keep their order, and so does this one through a handover or a pause.

**Cause, from reading the code:** Until the guest arrives, the frames wait in the kept relay. While `overlayd` is down, an unlisted address gets no annotation,
so `divert_if_moving` in src/bridge/classifier/guest_port.h lets the bridge deliver the frames that follow the arrival. The next process then delivers the earlier ones.
[old-host-crash-repeats-gateway-broadcasts](old-host-crash-repeats-gateway-broadcasts.md) has the same origin.

**Test:** `tests/regression/record/new-host-crash-reorders-gateway-frames.py`, an expected failure.
