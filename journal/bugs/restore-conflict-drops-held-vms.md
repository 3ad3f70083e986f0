# Restore conflict drops held vms

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** One port name has been reused since the snapshot. `apply` then discards the held VMs of all hosts, exits 0 and prints no warning. Unrelated new VMs are out for 2.5 to 5 s.

**Likely cause:** Any refusal of the merged file selects the unmerged one: src/controller/restore/held_ports.cc:169. Confirmed.

**Test:** `tests/regression/operator/restore-conflict-drops-held-vms.py`.
