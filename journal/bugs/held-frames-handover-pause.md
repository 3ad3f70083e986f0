# Frames that wait for a dead host make a handover pause for over a second, and other tenants lose frames

Status: partly fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** h1 has `workers = 8` and `hold_capacity_mib = 64`. Eight guests each send 100,000 small frames/s to a VM on h3, which is down. h1 is handed over while another
tenant sends up to 10,000 frames/s from a TAP port to h2.

**Observed:** in 3 of 3 runs the handover succeeded after a pause of 1.1 to 1.5 s, and the other tenant lost 6,176 to 11,013 frames. In two runs an earlier attempt
had already paused forwarding and was aborted ("it did not commit within 1000 ms"). With the default 16 MiB and 25,000 frames/s for each guest, the pause was
514 and 565 ms, with no loss at this rate; a TAP queue has 8,192 entries. With one worker it was 87 ms. The eight workers shared three CPUs.

**Cause:** only the queues for guests are copied before the freeze (`QueueCopier`). The hold pools are serialized inside it (`src/daemon/handover/handover_source.cc:253`), and
imported for one worker after the other (`src/daemon/handover/handover_target.cc:135`). `handle_prepare` knows the state's size, and never refuses for it.

**Fix:** each worker passes a large state in its own memfd, and the new process imports them in parallel. While a worker holds over 24 MiB, the handover is refused
before its pause, and retried for 12 s. The script's handover is now refused, and the other tenant loses nothing.

**Failed attempt:** the parallel import alone left the script's pause at 1.3 to 1.4 s on a loaded machine. Much of that is allocation and page faults.

**Still open:** held frames are not copied ahead, so they still lengthen the pause beyond P7's 10 ms. With 8 full pools of the default 16 MiB it was 217 and 372 ms in two runs
on a loaded machine, without loss.

**Cost:** with `hold_capacity_mib` above 24, a guest that keeps sending to a dead host blocks the handover until it stops or is limited.

**Tests:** `tests/regression/stress/held-frames-handover-pause.py`, and `test_handover_waits_while_a_worker_holds_too_many_frames` and
`test_frames_held_for_a_paused_peer_carry_over_in_a_file` in `tests/daemon/test_handover.py`.
