# `rollback --hand-back` beside unfinished moves repeats, delays or loses frames

Status: open, not traced. Severity 3. Finding E of the [promise check](../promise-check.md), seed 4.

**Trigger:** The fleet is handed back while moves are unfinished, and the new host of one has rebooted.

**Observed:** Broadcasts for the moving VMs arrived twice. Frames for the rebooted host waited 1.7 s or were lost.

**Tried:** In a unit test, a kernel flooded 25 broadcasts to both hosts of a move, and only the new host's tables had missed the sender's hand-back. Each arrived once.

**Test:** None. The unit tests have no reboot of an adopted host, whose kernel forwards until `overlayd` runs.
