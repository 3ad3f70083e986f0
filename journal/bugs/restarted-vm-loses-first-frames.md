# Restarted vm loses first frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** A reported VM of a kernel VXLAN host is shut down and started again within 2 s. An adopted receiver drops its first frames until it has the new entry, and does not hold them. No page states this exception.

**Likely cause:** Read, and `drop_unknown_source` agrees. src/datapath/membership/unknown_sources.cc:37 holds nothing from an address that was removed in the last 2 s. That is deliberate, so the promise may be what needs the change.

**Test:** `tests/regression/record/restarted-vm-loses-first-frames.py`.
