# Restarted vm loses first frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**How it showed:** A reported VM of a kernel VXLAN host is shut down and started again within 2 s. An adopted receiver drops its first frames until it has the new entry, and does not hold them. No page states this exception.

**Cause:** For 2 s after a removal, a receiver held nothing from that address, so that a successor could not get the removed VM's frames.

**Fix:** It holds them, and releases them only to an entry with the same domain UUID.

**Remaining:** A guest without a UUID cannot be told from a successor, and still loses those frames.

**Test:** `tests/regression/record/restarted-vm-loses-first-frames.py`.
