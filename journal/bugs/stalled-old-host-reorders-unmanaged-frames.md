# Stalled old host reorders unmanaged frames

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's old host is paused for 1.5 s across the switch-over, while a guest of a kernel VXLAN host sends to the VM. Up to 1,300 frames of that flow are reordered per move. The pause is a new trigger.

**Cause:** The resumed old host sent the VM's queued frames to the unmanaged host, whose kernel learned the old host again after its agent had written the new one.
The sender's next frames took the old host, and the new host delivered them with the pull, ahead of the direct frames that it still held.

**Fix:** After a stall of 20 ms, the old host leaves an armed VM's frames in its port until the next host has answered, for at most 200 ms. If the guest has arrived, they follow it with the pull.
The new host also records each direct stream before its first frame, as it did for broadcasts, and discards that stream's later pulled frames.

**Rejected:** A permanent entry until the retirement makes the kernel drop the old host's last frames on a slow path, without any fault.
Recording the arrival only after the old host's drain loses 4.5 s of unmanaged hosts' frames whenever that host is dead.

**Second attempt:** With `--crash`, 1 to 4 of 10 moves still failed. The restarted process held the VM's frames for its first probe of the unmanaged host, and sent them after the pause.
A stall and a departure now take such frames back.

**Open:** A stall that begins between the check and the send, and lasts until after the arrival, still teaches the kernel the old host.

**Cost:** In a network with unmanaged hosts, a VM's frames wait for one round trip to the new host when its move is armed.

**Test:** `tests/regression/record/stalled-old-host-reorders-unmanaged-frames.py`.
