# With a bridge above each TAP device, the per-second check occupies overlayd's main thread

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Trigger:** 300 idle `tap` ports, each on its own bridge without addresses.

**Observed** (2 of 2 runs, on a busy machine): the main thread uses 76% and 96% of a CPU, and `vm set --wait` takes 1.6 to 7.9 s. The
process uses 9% with 40 ports and about 47% with 100.
Table changes, and so a move's steps, wait for that thread.

**Cause:** `TapPort::check_health` calls `isolate_device` each second, whose `is_used_by_host` runs `getifaddrs`, a dump of all links, for
each bridged port. The cost is quadratic. One dump a round would do.

**Fix:** The check lists only the addresses, and no longer all links. With 300 bridged ports the main thread took 27% of a CPU, and `vm set
--wait` 0.5 to 1 s, in one run on a loaded machine.

All ports now share a `LinkTable`, which follows the kernel's notifications. One run then showed 3%, and 0.2 s.
Opening or importing a bridged port also listed all links, so that a handover with 300 of them missed its 2 s. It now lists only the bridge's ports.

**Cost:** 0.3.0 took 1%.

**Tests:** `tests/regression/devices/bridged-ports-block-main-thread.py`.
