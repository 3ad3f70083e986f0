# Restore returns vm to dead host

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** Since the snapshot a host has died, and its VM runs elsewhere. `apply` of `export --stale` puts the VM back on the dead host, although its present host has rejoined and lists it. It is cut off for about 18 s.

**Likely cause:** The held port is discarded unless the listed host has rejoined: src/controller/restore/held_ports.cc:94. Read.

**Test:** `tests/regression/operator/restore-returns-vm-to-dead-host.py`.
