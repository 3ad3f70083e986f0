# Stalled old host reorders unmanaged frames

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** `overlayd` of a move's old host is paused for 1.5 s across the switch-over, while a guest of a kernel VXLAN host sends to the VM. Up to 1,300 frames of that flow are reordered per move. The pause is a new trigger.

**Likely cause:** Confirmed with `bridge monitor fdb`, whose output is in the script's timeline. The resumed old host sends the VM's queued frames to the unmanaged host, whose kernel learns the old host again, because the agent's entry is movable (src/adopt/fdb_sync.cc:133). The sender's next frames take the old host. Read: the new host delivers them with the pull, while it still holds the earlier direct frames (src/datapath/adopted/unmanaged_senders.cc:95). `Arrival::is_late` admits every pulled frame of an unmanaged sender (src/datapath/migration/arrival.cc:59).

**Test:** `tests/regression/record/stalled-old-host-reorders-unmanaged-frames.py`.
