# A busy host's owner change reorders frames on a much slower path that drops TCP

Status: fixed while the hold stays under 16,383 packets, which is 8,000 packets/s for 2 s. Severity 2. Found by a developer, as the limit of [unmeasured-path-reorders-frames](unmeasured-path-reorders-frames.md).

**How it showed:** at about 2,100 frames/s and a path of 900 ms, 77 of 6,969 frames were reordered.

**Cause:** the hold ended at 1,000 packets, the default queue of a guest on an unmanaged peer, because a larger burst could overflow that queue.

**Fix:** the hold lasts until its queue is half full, and all but the last 500 packets leave at four times the rate at which they arrived. The pace ends early if the queue grows meanwhile.

**Cost:** behind a firewall that drops the probes, a busy host's traffic is now held for up to 2 s too, and its release takes a third of that again. `--path-delay-spread-us` shortens it.

**Still open:** [a busier host](unmeasured-path-fills-hold-queue.md).

**Tests:** `OwnerChangeTest.UnmeasuredPathHoldsThousandsOfPacketsAndPacesTheirRelease`, `tests/regression/adoption/unmeasured-path-reorders-busy-host.py`.
