# An owner change reorders frames on a path that is over 128 ms slower and drops TCP

Status: fixed while the hold stays under 900 packets. Severity 2. Found by a developer, as the limit of [k15-slow-path-drops-probes](k15-slow-path-drops-probes.md).

**Cause:** nothing measures such a path, and the command assumed 128 ms.

**Fix:** it waits for up to 2 s, a packet's lifetime, until 900 packets are held.

**Cost:** behind a firewall that drops the probes, an owner change holds a quiet host's traffic for 2 s. `--path-delay-spread-us` shortens it.

**Still open:** [a busy host](unmeasured-path-reorders-busy-host.md).

**Test:** `tests/regression/adoption/unmeasured-path-reorders-frames.py`.
