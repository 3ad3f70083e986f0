# A longer hold for an unmeasured path lost thousands of frames

Status: fixed. Severity 2. A regression of d60e3a1, never released. Found by an independent model tester.

**How it showed:** a peer's firewall dropped TCP to port 4789, and its guest got 5,000 frames/s and could read 10,000. `take-over` and `hand-back` on the sender's host each lost over 5,000 frames.

**Cause:** the command held 2 s of traffic and released it at four times its arrival rate, whatever the receivers could take.

**Fix:** the paced release is removed, and the hold ends at 900 packets. With the former 1,000, a second model tester saw the test lose 1 to 27 frames in 8 of 12 runs:
the packets that arrive until the gate opens overflowed the guest's queue of 1,000.

**Cost:** [unmeasured-path-reorders-busy-host](unmeasured-path-reorders-busy-host.md) is open again. It needs a much slower path as well as the firewall, and loses nothing.

**Tests:** `OwnerChangeTest.HoldForAnUnmeasuredPathEndsAtTheLengthOfAGuestsQueue`, `tests/regression/adoption/paced-release-overflows-receiver.py`.
