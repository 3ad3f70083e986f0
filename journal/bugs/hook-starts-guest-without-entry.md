# Hook starts guest without entry

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**How it showed:** On a host that reports its ports, the libvirt hook does not delay a guest's start. Frames for the running guest are dropped until its entry arrives, even from its own bridge. Kernel VXLAN delivers them. That is 623 frames with a controller that is paused for 3 s, and up to 1.5 s of frames without a fault.

**Cause:** On a host that reports, the hook waited only for incoming migrations.

**Fix:** At `started`, it also waits until every connected, managed host of the network has the entry. It passes after half of its timeout, and at once without a controller.

**Remaining:** libvirt resumes the CPUs just before that hook, so it delays the return of the start, and not the guest. The agent has reported the port by then, from the status file.

**Test:** `tests/regression/record/hook-starts-guest-without-entry.py`.
