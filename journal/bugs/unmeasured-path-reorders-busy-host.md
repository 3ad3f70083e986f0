# A busy host's owner change reorders frames on a much slower path that drops TCP

Status: open. Severity 2. Found by a developer, as the limit of [unmeasured-path-reorders-frames](unmeasured-path-reorders-frames.md).

**How it shows:** at about 2,100 frames/s and a path of 900 ms, 77 of 6,969 frames were reordered.

**Cause:** the hold ends at 1,000 packets, the default queue of a guest on an unmanaged peer. A larger burst could lose frames on every host behind a firewall, whether or not a path is slow.

**Not tried:** a paced release.

**Test:** `tests/regression/adoption/unmeasured-path-reorders-busy-host.py`, an expected failure.
