# K20 and K21: long waits on slow paths and beside a move

Status: not reproduced, and not fixed. Severity 3. Found by simulation sweeps; [open-seeds.md](../open-seeds.md#open) has the traces.

**K20.** Every path of the only usable format has over 2.1 s of delay, which exceeds the longest wait before a fence. A frame is fenced and repeated until the delay ends.

**K21.** A move waits for its timeout again after an unsaved retirement or a gap in a partition.

**What was run.** Seeds 52576359, 53133535 and 53197568 pass, which proves nothing, since their schedules have changed. Sweeps of 100 s on two threads with
`--faults slow-port,finalize,stage,filter` and `--faults move,partition,full-disk,power-loss,controller-loss` found no violation. Neither has a test that shows it.

On real daemons, a flow of 10 frames/s ran for 4 s after its path had become 2.3 s slower in one direction, and in another run 1.2 s slower in both. All frames had arrived 12 s later, while
the delay still lasted. No format was filtered in these two runs, and K21 was not tried.
