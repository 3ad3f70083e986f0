# A flood from one new port drops the first frames of another tenant's new port

Status: open. Severity 2. Found by an independent tester.

**Trigger:** two guests of different networks start on one adopted host, and neither has its entry yet. One sends 480,000 frames a second for 2 s.

**Observed:** 14 of the other's 20 frames were lost, and none without the flood. The frames of VMs that have entries do not use this queue.

**Cause, from the code:** `NewPortHold` has one TAP device with a queue of 32,767 frames, which it reads only in a port update, and 64 MiB for the frames of all ports.
A port's share applies only after 1 s. Which of the two limits dropped these frames was not determined.

**No fix was attempted.** It needs a limit for each port in the classifier, also for a port that has no slot yet.

**Test:** `test_flood_from_a_new_port_drops_no_first_frame_of_another_tenant` in tests/fast_path_limits/test_open_bugs.py.
