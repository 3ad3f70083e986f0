# Reused name erases declared interface

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: while a declared VM with `interface = "tap0"` is stopped, another guest runs on tap0. Its report erases that confirmed setting, so the declared VM has no network when it starts on tap0 again.

**Cause:** A host's interface names are unique in the inventory, and a report took the name from any other entry.

**Fix:** A declared entry keeps its name. The other VM gets none, and its port's mark identifies it.

**Test:** `tests/regression/cloud/reused-name-erases-declared-interface.py`.
