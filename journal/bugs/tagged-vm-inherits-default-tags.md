# Tagged vm inherits default tags

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** With `libvirt_tags` and no controller, a new VM with a denied tag reuses the MAC address of a deleted VM that had the default tags. It passes the rules in both directions until a controller answers, although the agent has marked its port.

**Likely cause:** Confirmed: src/bridge/port_binder.cc:479 compares the mark only if the entry's hash is not 0, and src/bridge/port_marks.cc:76 gives 0 for default tags.

**Test:** `tests/regression/cloud/tagged-vm-inherits-default-tags.py`.
