# Reused name erases declared interface

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: while a declared VM with `interface = "tap0"` is stopped, another guest runs on tap0. Its report erases that confirmed setting, so the declared VM has no network when it starts on tap0 again.

**Likely cause:** Confirmed: `free_interface`, src/controller/discovery/port_step.cc:93.

**Test:** `tests/regression/cloud/reused-name-erases-declared-interface.py`.
