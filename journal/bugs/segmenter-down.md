# With `ovsegment0` down, an adopted host loses all frames from unmanaged hosts, and reports nothing

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** `ip link set ovsegment0 down`.

**Cause:** only `install_classifier` (src/bridge/steering.cc:86-93) configures the pair; `find_classifier` and `update_ports` never check it.

**Test:** `tests/regression/adoption/segmenter-down.py`, an expected failure.
