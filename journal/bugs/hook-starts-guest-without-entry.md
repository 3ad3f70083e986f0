# Hook starts guest without entry

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** On a host that reports its ports, the libvirt hook does not delay a guest's start. Frames for the running guest are dropped until its entry arrives, even from its own bridge. Kernel VXLAN delivers them. That is 623 frames with a controller that is paused for 3 s, and up to 1.5 s of frames without a fault.

**Likely cause:** Read. With `reports_ports` the hook expects no adopted port (src/adopt/libvirt_hook.cc:130), and waits only for incoming migrations (line 104). That is deliberate, but docs/adoption.md says otherwise.

**Test:** `tests/regression/record/hook-starts-guest-without-entry.py`.
